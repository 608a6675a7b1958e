# 5502: An array from Zarr, a group or SciPy that is scaled in place is still masked

State: partly fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

After `dataset["Te"] *= 1000`, a `nanmax` was 62.5 for 3000 (L11), with a dataset from `open_zarr`, from a netCDF group, or from `engine="scipy"`. The manual says that a changed array is taken as xarray shows it. This is what remains of 5234. The last release gave 3000.
It showed on every try, of two or more, and the control passes.

## Cause

Where the file cannot be asked, `_is_as_stored` says yes. By reading, Zarr's and SciPy's arrays have no `source`, and a group's array is not in the root.

## Fix

That of 5501. An array from SciPy's reader names no file, so it is refused where the case demands a value.

## Test

`test_a_valid_range_does_not_count_for_a_zarr_array_that_was_scaled_in_place` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
