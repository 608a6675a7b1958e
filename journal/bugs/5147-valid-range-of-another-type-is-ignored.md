# 5147: Values outside `valid_range` are data in Zarr, or if the range is in doubles

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

One float32 dataset with `valid_range = [150, 350]` and a cell of -999 is saved by xarray twice. From netCDF the cell is NaN, and from Zarr it is summed. It is summed from netCDF too if the range was given as a Python list. language.md says that such values are NaN (Y1, L11). Likewise a float32 variable's `missing_value` of 1e20, stored as a double, stays data, as it does in xarray. It showed in every run, and the control passes.

## Cause

`netcdf.Missing` ignores a range whose type is not exactly the stored one, even if nothing is packed. Zarr's JSON has only float64 and int64.

## Fix

A range of any type counts, unless it is floats for packed integers. A missing value is cast to the stored floats' type.

## Test

`test_a_valid_range_counts_in_any_type_but_not_for_what_is_computed_from_it` in `tests/unit/client/test_saved_formats.py`. The cast of a missing value has no test.

## Cost

None.
