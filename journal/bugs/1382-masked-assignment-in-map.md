# 1382: An assignment under a mask is refused inside `map`

State: open. Harm: stops. Found by the tester of the language's fixes.

## How it showed

`a[bad, :] = a.min(axis=0)` and `a[:, bad] = row` were refused if the mask was computed from the data. It came with the fix of [873](873-numpy-calls-inside-map.md), and was in no release.

## Cause

`numpy_indexing.set_item` gives the value an axis of length 1 where the mask is. Dask does not broadcast along a lazy mask, and slices that axis by the mask's count, which it would have to compute.

## Fix

None yet.

## Test

`test_a_row_can_be_assigned_under_a_mask_of_the_data_inside_map` in `tests/unit/graph/test_indices_and_extremes.py` is expected to fail.

## Cost

None.

## What did not work

Nothing was tried.
