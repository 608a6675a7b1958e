# 2482: What a killed model never wrote is read as data

State: fixed. Harm: wrong. Found by the tester of endings, files and the dashboard. Bugs 4817 to 4819 completed the fix.

## How it showed

A netCDF file whose last record had a time but no field gave a derivative of 2e37 as `ok`. A classic file that was cut short gave zeros.

## Cause

xarray masks netCDF's default fill value only if the file declares it, and the netCDF library reads zeros beyond the end of a classic file.

## Fix

That value is NaN in whatever xarray has read from a file, and in times. A step of integers that are all the fill value is refused.
A classic file is opened once more as a buffer in memory, where the library raises beyond the end, and the last element of each variable is read.

## Test

`test_what_a_killed_model_never_wrote_is_not_taken_for_data` in `tests/unit/client/test_saved_output.py`, and the damaged files in `tests/cluster/cli/test_replay.py`.

## Cost

One more comparison for each element that is read.

A file of a few hundred bytes cannot be opened as a buffer, and is not checked.

## What did not work

The first fix refused a step without a time. But a simulation may put NaN as a stray time, and a test of `time_average` does so.

Comparing the file's size with that of its variables missed a cut that was shorter than the header.
