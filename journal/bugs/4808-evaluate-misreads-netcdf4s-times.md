# 4808: Evaluate misreads netcdf4s times

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

`evaluate` on netCDF4's variables took days for seconds, and missed a coordinate `ocean_time`: derivatives of 259200 and 64800 for 3.

## Cause

Only xarray's arrays were asked for coordinates and dates.

## Fix

Every library's arrays have one description: see [one reader](../one-reader.md).

## Test

`test_dates_are_neither_rounded_nor_wrapped` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
