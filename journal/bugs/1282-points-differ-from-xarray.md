# 1282: Points that DataArrays choose differ from xarray's

State: fixed. Harm: wrong. Found by the developer of the analysis language, from a tester's lead.

## How it showed

`isel` and `sel` paired two DataArrays by position although their coordinates were in different orders, which xarray refuses.
Points along one of the array's own axes lost its coordinates, so reversed ones met `x.coords["r"]` by position. A slice of that axis gave a plane and not points.

## Cause

The result took the labels of the first DataArray, and nothing else was looked at.

## Fix

DataArrays whose coordinates differ are refused. An axis of the array keeps its own coordinates, and its slice counts as a list.

## Test

`test_points_whose_indices_have_different_coordinates_are_refused` and the test after it, in `tests/unit/graph/test_mistakes.py`.

## Cost

None.

## What did not work

The first design held.
