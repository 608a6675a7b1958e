# 4816: Zarr 3 fill value is data

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

In Zarr 3, a step that was never written was published as -9999.

## Cause

xarray takes Zarr 2's fill value for missing data, and not Zarr 3's.

## Fix

A fill value other than 0 marks what was not written, if the array names its axes.

## Test

`test_zarr_has_its_axis_names_and_its_fill_value` in `tests/unit/client/test_saved_formats.py`.

## Cost

A named array that was made by `zarr.ones` has NaN for its ones, as it has in Zarr 2.

## What else was tried or weighed

Asking which chunks exist does not work: Zarr leaves out a chunk that holds only the fill value.
