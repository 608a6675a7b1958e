# 4813: Column of times is passed over

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An HDF5 `time` of the shape (n, 1), as MATLAB saves it, is silently replaced by the steps' numbers: 0.0029 for 3 (datasets/time_axes.py:46).

## Fix

None has landed.

## Test

`tests/known/cases/outside/column_of_times_is_passed_over.py`, as an expected failure.
