# 5141: `evaluate` turns a converted xarray array into NaN

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

A netCDF temperature has `valid_range = [150, 350]`. The analyst passes `ds.air - 273`, which holds 17 everywhere. `evaluate` silently reads NaN in every cell, so 0 of 4 cells are above 10 (L11). The last release gave 4, so this is new. It showed in every run, and the control passes.

## Cause

xarray keeps `attrs` through arithmetic, and drops `encoding`. `_Xarray` applies the range even to an array without an encoding, whose values are no longer the file's.

## Fix

The range counts only while xarray still has the array's encoding, which any maths drops.

That rule has since gone: [the range no longer counts for xarray's arrays](../valid-ranges.md).

## Test

`test_a_valid_range_counts_in_any_type_but_not_for_what_is_computed_from_it` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
