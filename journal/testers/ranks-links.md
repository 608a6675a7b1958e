# The ranks' links, tested at 228732bf

The links tester, a model, tried trailing tags, the rank's native thread, the pump and grants. It had four cores of a busy host.
The finds are [6700](../bugs/6700-a-rank-that-hangs-with-the-gil-is-never-silent.md) and [6701](../bugs/6701-a-damaged-grant-stalls-a-link.md), and both are fixed.
6701 came from reading the code, and was shown with the native thread against a worker's segments, not with whole processes.

## What held

Two to six ranks, each a process, put 300 steps in five runs on three workers. Every value and time was compared with NumPy, and every result with all ranks' verdicts.
About half of the puts handed their frames straight to the native thread. No value was wrong, no accepted step was missing, and no `put` passed its bound.

- Ranks began and ceased to hold the GIL, forked from Python and from C, took a signal every 3 ms, changed their order in memory, lent buffers, waited, marked checkpoints and redistributed. All closed right after their last put.
- Bits were flipped in both directions of every link, about 2,300 times, once on a link of 200 Mbit/s.
- Workers were killed and paused, and ranks were paused. Pieces had 0.8 to 19 MB.
- A put inside another, just before the outer step's launch, left all 25 steps right.
- A rank that hung with the GIL was named after 6.3 s, and `give_up` ended its run.
- `tests.promises.mixed`, with C and Fortran ranks, particles, six faults and links of 200 Mbit/s, had no violation in 111 steps.
- The old cases 124, 511 and 513 pass. That of 512, a stated limit, took 0.22 s and 0.20 s for its worst put, and 0.96 s in 0.7.0. A run of 4415, 4513, 4519 and 4529 was cut short, with no verdict seen.

## What is doubtful

`test_four_times_the_ranks_and_workers_cost_the_scheduler_no_more` failed once, beside three other tests on the four cores. One of its 7,552 puts took 0.309 s, of which only 3 ms were a wait for a core.
That test has many bridges in each process. Our guess is that the put waited for the GIL behind a background thread that had no core.

Its workload then ran five times in each version beside busy loops, and never passed the bound. The first two pairs ran in turn, and the last three side by side.

| | Now | 0.7.0 |
|---|---|---|
| The worst put, ms | 32, 151, 160, 55, 87 | 21, 31, 106, 85, 85 |
| Puts over 20 ms without their waits for a core, in the last three pairs | 40, 1, 17 | 14, 44, 28 |

The worst put was longer in four pairs of five, and the counts show no difference. So a regression is neither shown nor ruled out.

One further run, with a flip every second and pieces of 2.6 MB on a shared 200 Mbit/s, gave no result from the elements in 200 s.
A try then takes about as long as the gap between flips, so we take it for a link that damages every try. It was not compared with 0.7.0. With smaller pieces and a flip every 5 s, all steps came.

## What was not tried

Hundreds of ranks on a flooded link, signal handlers that raise, and Arm. Links were to be reset with `ss -K`, but nothing showed that this took effect.
