# 4809: Evaluate misses an h5py files groups

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

`evaluate` on an h5py file missed `grid/time`, which `replay` found: a derivative of 0.0029 for 3.

## Cause

Only `replay` walked a file's groups.

## Fix

Both list a file with `members` in `datasets/groups.py`.

## Test

`test_the_times_of_hdf5_are_found_wherever_they_lie` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
