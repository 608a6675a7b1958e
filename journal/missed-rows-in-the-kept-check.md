# Why did the long check of `--keep` run out of time?

`python -m tests.promises.kept kept --seed 60296 --runs 16` was stopped after 900 s inside its own checker, while the 29 long checks ran side by side on 0.7.0.
Its log was not kept, so the number of rows that it had missed is not known. We ran the same seed on 0.7.0 twice, on a busy machine, with a checker that only lists the rows.

| Cores | Runs | `missed` rows of the judged analysis | Longest gap | Time |
|---|---|---|---|---|
| 4, shared with other tests | 16 | 122, in 8 gaps | 46 | 506 s |
| 2, partly shared | 8 | 210, in 5 gaps | 64 | |

The last run on two cores also ended with no row at all for its 260 steps. A ninth run would have recorded those as missed, up to its first step.

## Why rows are missed

Every one had the reason `the run before the restart ended before this result was recorded`. The check kills the cluster and the recorder together, and restarts from the last checkpoint in `states.json`.
The workers write the states, side by side. The recorder writes the rows of the ten analyses in turn, under one lock, and a step comes every 0.15 s.
In a sample of 6 s it had 0.9 of a core, and its other threads were waiting for that lock. So on a starved machine the rows trail the states, and the kill takes those that are not yet written.

## No promise is broken

The manual says that the states and rows up to a checkpoint are on disk *once the recorder says that it is saved*. In both logs, no gap of any analysis began at or before the last checkpoint that the run before had announced.
The kill is also more than a single fault, and the manual lists it as a cause of `missed`. The steps themselves are not lost, since they are in the state.

Holding a save back until its rows are written would leave fewer such rows. We did not build that: a restart would then find no state for its checkpoint, which costs accepted steps and not only their rows.

## The checker

A missed step may or may not be in the state, so the checker kept every total that was possible. We first took that set to double with each row. The weights are nearly consecutive, so it grows with the cube of the gap.
The checker also goes through all rows again after each run.

| Rows in one gap | Totals | The old check | The new one | The new one, if half of the steps were skipped |
|---|---|---|---|---|
| 100 | 166,751 | 0.3 s | 0.1 ms | 0.01 s |
| 200 | 1,333,501 | 3.3 s | 0.2 ms | 0.05 s |
| 300 | 4,500,251 | 17 s | 0.3 ms | 0.13 s |
| 400 | 10,667,001 | 47 s | 0.3 ms | 0.23 s |

So one early gap of 300 to 400 rows, which is two or three runs without a row, would explain the failure. That is an inference.

The new check asks whether some of the missed weights add up to the change of the value. It holds the reachable sums as the bits of one integer, and only up to the sum that was left out, which is usually 0.
It accepts exactly the same values, and agreed with the old one on 9,200 random cases, of which 4,205 were sums. The limit, the workload and the seed are unchanged.

With the new check and today's code, the same seed passed its 16 runs in 349 s, on four cores of a busy machine. At most 95 rows were missed at once.
