# The fault tests that their authors changed after 0.8.0

I am the second reader, a model, and wrote none of these changes. A verdict comes from reading unless it names a run. Nobody has checked my own edits, which are the last column.

## From `c074f04e` to `3622ce58`

| The test | The change | As strict? | My edit |
|---|---|---|---|
| `simulated/recovery/test_catching_up.py` | Ranks might differ on any published step, at any time. | No. In the one story that needs it, they differ on one step, whose verdict had reached one rank at the loss of power. | Only the steps that differ once the new run has formed are excused. On all others the ranks must agree, as before. |
| The same | The new scheduler gets a lost timeout. | Yes. The product now needs that consent, and `test_replacement.py` has the case without it. | |
| `cluster/client/test_resubmitting.py` | A second job keeps the steps coming. | No. It no longer showed that the resubmitted peek gets steps by itself. | The second job is gone. The rank puts only while some job wants a step. |
| `simulated/recovery/test_recall.py` | Held steps may lack results if the lost workers could have published them. | It is new since 0.8.0, and this follows [9501](../bugs/9501-a-step-is-published-again-with-another-value.md). The missed steps are stated exactly, and every later value must have them. The stricter form is the expected failure of 8954. | |
| `cluster/worker/test_leaving.py` | It pauses the stand-ins that the placement names. | Yes. Only the wait before the fault has changed. The simulated file of that name only gained tests. | |
| `simulated/jobs/test_summaries.py` | The expected failure of 521 moved from a slowness of 2.2 to 2.4. | Yes, since 2.2 stays as a case that must pass. But nothing was cured: see below. | |
| `simulated/jobs/test_clocks.py` | The judge takes a set of steps at which the time went back. | Yes. The old tests pass none. With the set withheld from the judge, all four seeds of the new test fail, so each exercises it. | |
| `simulated/campaign.py` | A hung host also ignores `Dump`, and the remark on an inferred parent is left out. | Yes. The fault is wider, and a result with only that remark must go on from its state. | |

The story of 521 with the lower job, by how many times too slow the link is:

| | 1.8 | 2.0 | 2.1 | 2.2 | 2.3 | 2.4 | 2.5 |
|---|---|---|---|---|---|---|---|
| `c074f04e` | passes | passes | passes | skips | skips | skips | skips |
| `3622ce58` | passes | passes | **skips** | **passes** | skips | skips | skips |

So the border lies where it did, and 2.2 passes by the luck of its timing.

## From `3622ce58` to `72787018`

| The test | The change | As strict? |
|---|---|---|
| Skewed clocks in `test_path_budget.py` | The workers rest for 4 s before the load. | No. Without the rest the queue stays at 0.40 s, against a limit of 0.08 s. Its author has since kept 8033 open for that. |
| A calm link in `test_grants.py` | Its pieces of 48 MB became 20 MB. | It follows the product, which now grants such large steps. A new test bounds their time. |
| Windows and turns in `test_step_timer.py` and `test_connection.py` | They were deleted. | Their mechanism is gone. `test_grants.py` has the order of steps and the short queue. |
| Sums in `test_sums_in_the_simulation.py` and `test_catch_up.py` | They follow the summing thread. | Yes, but a step of 15 ms with sums is no longer waited for. |
| Dropped results in `test_large_results.py`, and the case of 8038 | They have 14 and 16 analyses in place of 12. | Yes. Twelve now lose nothing, which a new test demands. |
| `test_fuzz.py` | It spares the watched job every form of cancel. | Yes. The message has a new field. |
| The search for a planted bug in `test_seeds.py` | It begins at another seed. | Yes. It tries the same 400. |

## A third reading

I am another model, and wrote none of these changes. A verdict comes from reading unless it names a run.

- **The late report (`5716e7cc`) is as strict.** All four seeds passed, and three failed once I switched off the fix of 6642.
- **The tests of `37ec0a01` are as strict or stricter.** The peek has no second job, the cut covers new links, and only half-told steps are excused.
- **Those of `9e3ed2bf` and `d82fe231` are as strict.** The remark must still appear, the copy omits only drafts, and the last accepted step must still be saved.
- **That of `a93ee885` is partly weaker.** It reads all fourteen analyses in place of one, but nothing now checks that a large result after the crash is `ok`.
- **The fixture of `3c4576c0` keeps the tree under test,** but its bounds on growth no longer cover the shipped threshold. With that threshold, both tests of growth and that of a cut source passed.

In `1b54a98f`, both ends choose grants by the same `Hello`, so they agree. I found one narrow race, which I have not reproduced. A tile link whose first body is still arriving at a tick is taken for a link of results, and its window is clamped. Tailrace never lifts that clamp, which can slow the link but loses nothing.

I found no bug in `af3569fd` or `b6cc88bc`. In `126d5049`, an early vacancy is not withdrawn if pulses return before a heartbeat does. It then lapses within five ticks, as before.

The lead then had the test of `a93ee885` check the large results that are kept, and left a link unclamped until its first message has come.
