# 5735: evaluate reads on beyond the end of a truncated file of netCDF4.MFDataset (4819 again, with the fix of 5625)

State: fixed. Harm: wrong. Found by the tester `functions`, a model.

## How it showed

The last of two classic files lacks its last 20,000 bytes, as after a killed run. The last step's mean is `ok` 0.5432 for 1 (L11, and U3 for "those of a killed run"). It is so for a variable and for the whole `MFDataset`. Through `Dataset` and `open_mfdataset` such a file is refused as truncated.
It showed in 3 of 3 runs, and the control passes. b4ebbfcf is wrong too for the variable, and f548b603 raised `AttributeError`, so no program that worked is hit.

## Cause

`_NetCDFSeries` has no `require_whole` (datasets/stored.py).

## Fix

Each file of the series is checked, as a single file is.

## Test

`test_a_variable_of_a_series_has_its_times_unless_the_files_disagree_or_are_cut` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
