# 4819: Truncated last file of a series is read

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Bug 2482 is not fixed for `open_mfdataset`: only the first file is checked, so a truncated last file gives a mean of 276.3 for 280, as `ok` (datasets/netcdf.py:19).

## Fix

None has landed.

## Test

`tests/known/cases/outside/truncated_last_file_of_a_series_is_read.py`, as an expected failure.
