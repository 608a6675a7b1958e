# 4508: Ensemble members are spliced

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Two simulations are spliced into one run, and 10 of 10 `ok` results are [2, 1]. That is so for an ensemble in one `mpiexec` without `comm`, for ranks started by `hand`, and for MPICH worlds of `spawn` that do give their `comm`, against S11's plain words. Nothing names them apart (bridge/launch.py:71).

## Fix

None has landed.

## Test

`tests/known/cases/leads/ensemble_members_are_spliced.py`, as an expected failure.
