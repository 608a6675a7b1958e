# 1382: An assignment under a mask is refused inside `map`

State: fixed. Harm: stops. Found by the tester of the language's fixes.

## How it showed

`a[bad, :] = a.min(axis=0)` and `a[:, bad] = row` were refused if the mask was computed from the data. It came with the fix of [873](873-numpy-calls-inside-map.md), and was in no release.

## Cause

`numpy_indexing.set_item` gives the value an axis of length 1 where the mask is. Dask does not broadcast along a lazy mask, and slices that axis by the mask's count, which it would have to compute.

## Fix

Where the value is the same all along the mask, the mask is turned into lazy indices, along which Dask does broadcast.

## Test

`test_a_row_can_be_assigned_under_a_mask_of_the_data_inside_map` in `tests/unit/graph/test_indices_and_extremes.py`. The next test there has masks that choose all, some and none.
Of the tester's 745 random statements, all 522 that 0.5.0 gets right are right, and so are 49 more. The other 174 are refused, as in 0.5.0.

## Cost

None.

## What did not work

Turning every lazy mask into indices let `a[mask, :] += 1` through, and then failed its steps. It is refused at once, as in 0.5.0.
