# 4818: Unwritten record is data through scipy

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Bug 2482 is not fixed through xarray's SciPy engine: the unwritten record has a mean of 9.97e36, as `ok`. The fix needs `encoding["source"]`, which `astype` drops too (datasets/arrays.py:102).

## Fix

None has landed.

## Test

`tests/known/cases/outside/unwritten_record_is_data_through_scipy.py`, as an expected failure.
