# 2482: What a killed model never wrote is read as data

State: partly fixed. Harm: wrong. Found by the tester of endings, files and the dashboard.

## How it showed

A netCDF file whose last record had a time but no field gave a derivative of 2e37 as `ok`. A classic file that was cut short gave zeros.

## Cause

xarray masks netCDF's default fill value only if the file declares it, and the netCDF library reads zeros beyond the end of a classic file.

## Fix

That value is NaN in whatever xarray has read from a file, and in times. `replay` refuses a classic file that is smaller than its variables.

## Test

`test_what_a_killed_model_never_wrote_is_not_taken_for_data` in `tests/unit/client/test_offline.py`, and the damaged files in `tests/cluster/cli/test_replay.py`.

## Cost

One more comparison for each element that is read.

This much is still open. The check of the size misses a cut that is shorter than the header and the coordinates, and `evaluate` has no such check, since it does not open the file.
Unwritten integers, packed ones too, stay as xarray gives them.

## What did not work

The first fix refused a step without a time. But a simulation may put NaN as a stray time, and a test of `time_average` does so.
