# 1344: Simulations with plain `MPI.Comm` objects are spliced

State: fixed. Harm: wrong. Found by the tester of the fixes to membership.

## How it showed

Two members of an ensemble had split `COMM_WORLD`, and each gave `comm=MPI.Comm(part)`. Their results were `[1, 2]` and `[2, 1]`, as in 0.5.0. With `comm=part` they are `[1, 1]` and `[2, 2]`.

## Cause

The fix of [119](119-two-simulations-in-one-run.md) looks only at instances of `MPI.Intracomm` (`_first_process` in `bridge/launch.py`). One of the base class gets the name of the whole launch.

## Fix

Any `MPI.Comm` counts. [1343](1343-comm-on-some-ranks-splits-a-simulation.md) has the design.

## Test

The first case of `test_two_simulations_of_one_launch_are_neither_split_nor_mixed` in `tests/cluster/bridge/test_communicators.py`. The tester's case passes.
