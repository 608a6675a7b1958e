# 1344: Simulations with plain `MPI.Comm` objects are spliced

State: open. Harm: wrong. Found by the tester of the fixes to membership.

## How it showed

Two members of an ensemble had split `COMM_WORLD`, and each gave `comm=MPI.Comm(part)`. Their results were `[1, 2]` and `[2, 1]`, as in 0.5.0. With `comm=part` they are `[1, 1]` and `[2, 2]`.

## Cause

The fix of [119](119-two-simulations-in-one-run.md) looks only at instances of `MPI.Intracomm` (`_first_process` in `bridge/launch.py`). One of the base class gets the name of the whole launch.

## Fix

None was tried.

## Test

`test_communicators_of_the_base_class_are_told_apart_too` in `tests/cluster/bridge/test_communicators.py` is expected to fail.
