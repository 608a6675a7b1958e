# Testing the fixes to the ranks

A model that did not write these fixes tested them for about 25 minutes, on four cores of a machine with a load near 50.

## Finds
Both came with [the sums after `put`](../sums-after-put.md), and both are fixed.

- [9701](../bugs/9701-solver-that-holds-the-gil-skips-steps-with-sums.md): a solver that holds the GIL skipped a third of the steps of a job with sums.
- [9702](../bugs/9702-narrowed-sums-exceed-buffer-bytes.md): sums of narrowed elements took 1.8 times `buffer_bytes`.

## What held
- **Values.** 46 random runs had two ranks as processes, five types, eight layouts (two of them lent), static operands and a small `buffer_bytes`. They had bursts, killed workers, restarted schedulers and redistributions. A second job read elements on every second step, and pairs of steps had equal data. In about half of the runs a rank's sums were thus compared with the workers', and no bit differed. All values matched NumPy's, once a mistake in one run's reference was corrected.
- **Fortran.** A program with `-Ofast` and four traps put sections with NaN, overflowing products and subnormal numbers. Its values were equal on both kinds of step. It ended cleanly with `tailrace_close`, with `stop` and with neither.
- **Ends.** `close(0)`, a fork, `SystemExit` and `redistribute` while slow sums were queued. `close(0)` took 0.05 s.
- **Packing.** Nine analyses of overlapping, strided, reversed and lagged packed slices beside a column of 1e30, on 1, 8 and 16 blocks.
- **The bound.** `put` copied 197 MB twice, for a sum and for a lower job's shifted slice, in 42 to 103 ms of CPU time in three awkward layouts.
- **The bugs' cases.** Those of 8036, 8048, 8201 to 8205, 8208 to 8211 and 8803 pass. So does the deleted case of 7480, with 0 skips of 120.

A lower job sometimes skips a step for "overload" soon after a start or a redistribution, although the ranks call `wait_for_analysis`. 0.8.0 does that too.

## Changed tests
| Test | Verdict |
|---|---|
| `test_summaries.py`, packed values | Agreed. The old assertion required the shared scales that 8203 forbids. The new one is looser, but has the documented bound. |
| `test_sums.py` | As strict for bits and for the plan of memory. The deleted tests were of the old estimate. `test_put_only_copies_...` is stricter than the timed test that it replaces. |
| `test_plan.py`, `test_budget.py` | As strict. Only the expected text has changed. |
| `test_forgery.py` | As strict. |
| `test_launch.py`, `test_rest.py`, the simulator's ranks | No assertion has changed. |
| The case of 7480 | Rightly deleted. A unit test now holds its rule, but no test does so on a slow link. |

## Leads
- One run held 12% more than its `buffer_bytes` after a killed worker and two redistributions. A rerun did not. `Buffers._aside_for` may add a copy beyond the slots for a step that is cut anew.
- With steps of 2 ms, a rank that sums skips more than 0.8.0 did. 9701 has the figures.
- The changes to launches (6321, 8016), to OpenSSL and to powers (8021) were only read. No C++ program, device array or ADIOS2 engine was run, and C only in the bugs' cases. Nor were the cases of 8206 and 8808.
