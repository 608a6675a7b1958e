# 4813: Column of times is passed over

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

A `time` of the shape (n, 1), as MATLAB saves it, was replaced by the steps' numbers.

## Cause

Only an array with one axis could be the times.

## Fix

A single row or column counts as a series.

## Test

`test_the_times_of_hdf5_are_found_wherever_they_lie` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
