# 4819: Truncated last file of a series is read

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

With `open_mfdataset`, a truncated last file gave a mean of 276.3 for 280.

## Cause

xarray's `source` names only the first file, and only that was checked.

## Fix

The other files are found in the array's Dask graph.

## Test

`test_every_file_of_a_series_must_be_whole` in `tests/unit/client/test_saved_formats.py`.

## Cost

It depends on how xarray wraps its arrays, which the test would show. A series that the analyst has already loaded cannot be checked.
