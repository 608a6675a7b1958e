# 5502: An array from Zarr, a group or SciPy that is scaled in place is still masked

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

After `dataset["Te"] *= 1000`, a `nanmax` was 62.5 for 3000 (L11), with a dataset from `open_zarr`, from a netCDF group, or from `engine="scipy"`. The manual says that a changed array is taken as xarray shows it. This is what remains of 5234. The last release gave 3000.
It showed on every try, of two or more, and the control passes.

## Cause

Where the file cannot be asked, `_is_as_stored` says yes. By reading, Zarr's and SciPy's arrays have no `source`, and a group's array is not in the root.

## Fix

[The range no longer counts for xarray's arrays](../valid-ranges.md).

## Test

`test_an_xarray_array_with_a_valid_range_is_taken_as_xarray_shows_it` in `tests/unit/client/test_saved_formats.py`.

## Cost

See that entry.

## What else was tried or weighed

A second rule asked all groups of the file, and refused an array from SciPy's reader, which names none. It left 5623.
