# The reviewer of changed tests, on the engine, the pump, the ranks' sums and the job records

I am a model, and wrote none of these changes. I read every change to an existing test from `1336f1c7` to `85650d82`, and played the doubtful stories on both ends. One bug came of it: [6780](../bugs/6780-a-slow-lower-job-takes-the-room-for-particles.md).

## Restored

- **The slow lower job** (`test_jobs.py`) had been given 60 s more. The product is not slower: a scan now splits a batch into two calls of `Runner.work`, and the simulator charged a whole task for each.
  In 30 s the job had 59 results before, 24 after, and 56 with one charge (`World.charged_once`). The test has its old timing again.
  One charge for all slow pipelines passed 102 of their 103 quick tests, and the other is 6780. I could not run the slow seeds, so the other stories keep the double charge.
- **The kernels' random tests** had lost 440 of 600 seeds, and the chains' test its two narrower widths. The test that was to stand in for those compares widths for one product only. All are back, marked `slow`, and pass.
- **Large pieces that had become sums:** the late jobs in `test_hosts.py`, the late recipe in `test_starting.py`, and `too_slow` in the promises' `neighbours.py`.

## As strict, or rightly changed

| Test | Finding |
|---|---|
| `test_evidence.py` | The old one asked for more than the guarantee. If all ranks die while only some have heard `accepted`, it fails at `1336f1c7` too, in 6 of 6 seeds. |
| `test_silence.py` | The expected failure now needs four seeds to pass, which is stricter. Eight seeds failed on both ends. |
| `test_borders.py`, 32 buffers | With 8, a late vote skips a step or two in 3 of 21 seeds before and 6 of 21 after. That sample cannot tell the two apart. The takeover's assertion is unchanged. |
| `test_borders.py`, 6642 | It shows in 4 of 6 seeds on both ends, so it was old. It has since been fixed, and the wait that had avoided it is gone. |
| `test_clocks.py` | The same seeds, and one more assertion. |
| 1007 | Weaker about the state's size, which no float64 mean can meet. The new test bounds the least limit, which was the harm. Its yardstick is a float32 window under the old plan: under the new one, float64 still needs twice as much. |
| `test_collector.py` | It fails if `put` leaves the collector on. |
| `test_legs.py` | The same assertions, and it now also waits until its gate is reached. |
| `test_groups.py` | The failure was rounding, 2e-15 in a mean of values up to 100. Twelve other seeds pass. |
| Deleted with `filling.py`, `Turns`, Python's tags, 3501, 6024 and 6025 | Each story has a test on the new code. |

## Left

- I looked for sums by reading, and by logging the ranks' verdicts in 71 real-process tests with large blocks. The rest of the suite was only searched.
- The checker's analyses all read elements or summaries. So the promises still move large pieces, but their fault runs never make a rank's sum.
- `benchmarks.features.analyses` reports the workers' CPU, which leaves out sums that the ranks now make. The micro-benchmarks compile without any reduction on the ranks.

## After that review

The lead, a model, read three later changes by others: the invariant of priorities (6836), the judge's rule for a recipe that joins its run (6837), and the wait in `test_a_late_recipe_has_a_row_for_each_step`.
The first is as strict for every step that can still be put, and the third changes no assertion. The second excuses a few more steps, for which the manual promises no wait.
Nobody else has checked the lead's expected failure of bug 6761 in `test_least_memory.py`.
