# 4508: Ensemble members are spliced

State: partly fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Two simulations are spliced into one run, and 10 of 10 `ok` results are [2, 1]. That is so for an ensemble in one `mpiexec` without `comm`, for ranks started by `hand`, and for MPICH worlds of `spawn` that do give their `comm`, against S11's plain words. Nothing names them apart (bridge/launch.py:71).

A rank says whether its place is ambiguous: its launch has more processes than the simulation has ranks and it gives no `comm`, or MPICH has spawned it.
Ranks that are all ambiguous form no run, and are told to set `TAILRACE_SIMULATION`.

Ranks that are started by `hand` are still spliced. Two halves of different simulations send exactly what one whole simulation sends, as [119](119-two-simulations-in-one-run.md) shows.
Refusing once the other halves come would be too late, and would also refuse a second simulation that waits for its turn, as the manual allows.

## Test

`test_part_of_a_launch_makes_no_run_unless_a_communicator_lists_it` in `tests/cluster/bridge/test_communicators.py`. It takes over one case of the test above it, in which the half without `comm` used to form a run.

## Cost

A lone simulation that shares its launch with other programs, and gives no `comm`, now needs a name too.
