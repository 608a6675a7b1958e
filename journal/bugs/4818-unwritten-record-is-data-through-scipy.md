# 4818: Unwritten record is data through scipy

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

Through xarray's SciPy engine, an unwritten record had a mean of 9.97e36.

## Cause

That value was masked only if xarray still knew the array's file.

## Fix

It is missing in the floats of any file or xarray array, since no measurement has exactly that value.

## Test

`test_floats_that_were_never_written_are_missing_without_the_netcdf_library` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
