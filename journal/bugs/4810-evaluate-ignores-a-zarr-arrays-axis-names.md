# 4810: Evaluate ignores a zarr arrays axis names

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

`evaluate` took x of a Zarr array on (x, time) for time.

## Cause

The axis names of Zarr were read only through xarray.

## Fix

Every library's arrays have one description: see [one reader](../one-reader.md).

## Test

`test_zarr_has_its_axis_names_and_its_fill_value` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
