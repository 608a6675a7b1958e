# A rank's sums have a native thread

This changes one row of [sums-after-put.md](sums-after-put.md): the thread. It also makes the interpreter faster.

## Problem

The bridge's Python thread made the sums. It cast no vote meanwhile, a step's other tiles waited, and a solver that holds the GIL waited for its sums in `put` (8207, 9701).

## The design

- **A task** is what one priority needs of one step: its kernels, and the parts that are cut from the copy. Sums of two priorities no longer share a pass.
- **One thread** (`simd/tasks.h`) works on the earliest task of the highest priority, 32,768 elements at a time. It takes no lock and never the GIL. A task that nothing refers to is given up.
- **A gate** is a byte that the thread sets when a task is done. The tile enters the outbox at once, and the sender keeps its frame aside until then (`net/stream/gates.py`).
  So the state machine sees a slow link and nothing else. Resending, second copies and `close` needed no change, and a step with sums can take the put in C again.

| Other option | Why not |
|---|---|
| The state machine knows which tiles are unfinished, and Python sends each when it is done | Nothing would leave while the solver holds the GIL. The outbox would also need a further state. |
| The gate holds up its link's queue | The link's heartbeats would wait behind it, and the worker would suspect the rank. |
| The sender's thread makes the sums | They would hold up every link. |
| `SCHED_IDLE` for the thread | Under a solver that never sleeps, it would get almost no time. |

These were rejected on reading, and not built.

## What each change gains

[The hard cases](sums-hard-cases.py) ran on three cores of a busy Xeon, together with their cluster. Every answer was checked. These are single runs, unless a cell has several.

| The thread and the gates | Before | After |
|---|---|---|
| A higher sum beside a slow lower one: steps skipped, of 120 | 60 | 0 |
| A higher alert there | 0 | 0 |
| The lower job beside that alert | 49 | 37 |
| 48 MB every 30 ms with the GIL held: the stall, in ms | 21.2 | 6.2 |
| 4 MB every 8 ms with the GIL held | 1.97 | 0.54 |

The alert's 7 to 11 skips did not show here even before, so its evidence is the test that withholds the lower task.
Twelve runs that killed or paused each worker in turn gave no wrong answer, and cost the higher sum no step.

**The thread leaves its core to `put`.** With all of a rank's threads on one core, a slow sum took half of the time from the next copy.
`put` now notes its core, and the thread sleeps while it is on that one. In three pairs of runs the stall's 90th percentile fell from 33, 34 and 37 ms to 21, 24 and 26. The lower job skipped 23 to 29 of 60 steps, where it had skipped 22 or 23.

**The interpreter.** These are [CPU ms for 48 MB](sums-interpreter-times.py) on the same machine, as the best of five, in C order and in Fortran order.

| | Before | After | A worker's compiled loop |
|---|---|---|---|
| A mean of float64 | 4.3, 5.2 | 4.5, 5.3 | 3.8, 4.4 |
| Three moments of float64 | 9.1, 11.5 | 6.7, 11.3 | 5.0, 5.1 |
| The same, with lines of 513 | 12.9, 10.5 | 7.3, 10.9 | 4.9, 5.3 |
| Three moments of float32 | 22.8, 17.8 | 10.1, 18.7 | 5.5, 10.5 |
| A variance of float64 | 6.5, 9.5 | 7.6, 9.2 | 5.2, 5.1 |
| An energy, a density and a peak of complex128 | 34, 41 | 29, 31 | 6.3, 6.7 |

A step's sums already shared one pass. Now a sum of products is one loop with its lanes in registers, long rows are read in place, weights are aligned, `where` has no branch, and the next batch is fetched between the loops.
These five were timed only together. The machine's load moves a figure by a fifth, so only the moments in C order have surely gained. Fetching further ahead, or only into the second cache, made no difference.
The estimate that chooses between summing and sending is unchanged.

With all of these, `benchmarks.moments` ran twice in turn with the code before them, on the same three cores. The stall was 7.3 to 8.9 ms on both sides.

| A rank's CPU ms for a step | Before | After |
|---|---|---|
| Python | 22.0, 23.5 | 16.2, 16.4 |
| C | 22.5, 21.5 | 15.5, 15.9 |
| Fortran | 24.2, 23.4 | 20.1, 21.1 |

The first put, which runs in Python, took 17 to 32 ms, against 14 to 21 before. That was not traced.

## Beside 0.8.0

`c074f04e` and `72f30e85` ran in turn on an idle EPYC, three times each ([the script](stall-languages.sh)). Times are in ms.

| | 0.8.0 | Now |
|---|---|---|
| Three moments from Python: stall | 4.2, 4.5, 3.8 | 5.7, 5.3, 5.2 |
| From C | 4.8, 4.5, 4.2 | 5.7, 5.4, 4.3 |
| The rank's CPU time for a step, in both | 4.0 to 5.5 | 11.3 to 12.5 |
| A quick higher sum beside a slow lower one: stall | 128, 121, 122 | 5.4, 4.6, 4.4 |
| The higher sum's skips, of 120 | 0, 0, 0 | 2, 1, 1 |
| A higher alert's skips | 0, 0, 0 | 0, 0, 0 |

## What stands in the way

- **CPU time is still 2.5 times that of 0.8.0,** and the stall a fifth longer. 0.8.0 read each byte once. Now it is read, written and read again, and the copy and the second reading alone take twice 0.8.0's time. Only summing inside `put` avoids that, and no estimate can bound it.
- **Fortran order.** The fastest axis is kept, so each element loads and stores three results in the second cache. Walking strips of it through all rows would keep the bits, but needs loops with a single number as a factor.
- **Steps of 2 ms.** Each promised step holds a copy's room, so 4 MiB allows seven steps, and a commit takes longer than that. With the GIL released, half of the steps were skipped, before and after.
  Counting the tiny pieces apart from the rooms would help, but changes the planned memory.
- **A higher sum shares those rooms** with lower ones, which may now hold only half ([9900](bugs/9900-higher-sum-lacks-room-beside-slow-lower-sums.md)).

## Wrong guesses

- **That `put` no longer had to give the Python thread a turn in short steps.** With the GIL held for 2 ms, skips rose from 13% to 72%, since that thread still casts the votes.
  The turn is back for steps that are shorter than the switch interval: 13 and 15% are skipped, against 13 and 11% before. The stall's 90th percentile is 2.3 ms there, and was 4.6.
- **That the simulator's ranks make no sums.** They do, and sent empty tiles until they ran the tasks themselves. The generator's judge caught it.
