# 1006: A copy or a mask of the coordinates meets a flipped array by position

State: fixed. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

`np.flip(x, "r") * r.copy()` took the mirrored radius, and `np.flip(x, "r").isel(r=r > 0.5)` the wrong half.

## Cause

The places that [the coordinates remember](872-coordinates-pair-by-position.md) were lost in an array's own methods, and `isel` did not look at them.

## Fix

Copies and running sums keep the places, and `isel` aligns such a mask as it does a DataArray.

## Test

`test_copies_and_masks_of_the_coordinates_never_meet_a_flipped_array_by_position` in `tests/unit/graph/test_mistakes.py`.

## Cost

Those spellings are now refused.

## What did not work

Keeping the places in every array of the same shape would refuse `r.take(order)` beside the array that was put in that order.
