# 4607: Stale coordinates of another array go unnoticed

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

With `z = ez.coords["z"]` and no `moving=`, the centroid of `n` was `ok` 1.5 for 21.5.

## Cause

Each array noted for itself which coordinates had been taken.

## Fix

All arrays of a run share that note. See [Moving windows](../moving-windows.md).

## Test

`test_coordinates_count_as_fixed_however_they_reach_an_analysis` in `tests/unit/graph/test_moving_axes.py`.

## Cost

More analyses fail on shifted steps until the simulation declares `moving=`.
