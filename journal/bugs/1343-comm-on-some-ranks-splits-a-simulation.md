# 1343: A simulation forms no run if only some ranks give `comm`

State: open. Harm: stops. Found by the tester of the fixes to membership.

## How it showed

One simulation ran on processes 1 and 2 of a launch of three. One rank gave `comm`, and the other `rank` and `size`, as a rank in C or Fortran must.
No run formed, and the status asked for `TAILRACE_SIMULATION`. The case passes if both give `comm`, and in 0.5.0.

## Cause

The second fix of [119](119-two-simulations-in-one-run.md) adds the place of the communicator's rank 0 to the simulation's name, unless that place is 0 (`bridge/launch.py`). A rank without `comm` cannot add it.

## Fix

None was tried.

## Test

`test_a_simulation_is_not_split_if_only_some_of_its_ranks_give_the_communicator` in `tests/cluster/bridge/test_communicators.py` is expected to fail.
