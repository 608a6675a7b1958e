# 4617: A single stale coordinate goes unnoticed

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

Without `moving=`, `z[0] + dz * n.argmax("z")` was `ok` 103 for 123.

## Cause

Only arrays and functions counted as holding coordinates.

## Fix

Any number of the analyst's counts, also in a selection of particles or bound to `np.interp`. See [Moving windows](../moving-windows.md). An analysis that holds none no longer shares a pipeline with one that does, since a pipeline fails as a whole.

## Test

`test_coordinates_count_as_fixed_however_they_reach_an_analysis` and `test_an_analysis_without_numbers_of_the_analysts_goes_on_in_any_company` in `tests/unit/graph/test_moving_axes.py`.

## Cost

Once coordinates have been taken without `moving=`, `alert(2 * n)` fails on shifted steps too, although its 2 is no coordinate.
