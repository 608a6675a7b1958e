# 1124: The maximum of a clipped quotient exceeds its own cap

State: fixed. Harm: wrong. Found by the tester of the follow-up fixes.

## How it showed

For a float32 field, `np.clip(x / 3, -0.1, 0.1).max() > 0.1` was true, and an alert above 0.1 on that maximum fired. NumPy and
0.5.0 say the opposite.

## Cause

The fixes of [209](209-feeding-arithmetic-stays-float32.md) and [1008](1008-time-average-of-a-product.md) made such an extreme
float64. It held the float32 rounding of the cap, 0.10000000149, but the Python number that it met was no longer rounded alike.

## Fix

That part of both fixes is undone: an extreme has the type that 0.5.0 gave it (`precision.has_double_extremes`). Sums, averages,
`argmax` and alerts stay widened. The flag `was_single`, which traced the former type for a PCA, is deleted.
The same change ends 1121, 1122, 1127 and the rest of 1003, all of which followed from the new type.

## Test

`test_a_maximum_does_not_exceed_its_cap` in `tests/unit/graph/test_precision.py`.
The tester's script passes, and so does the case of 209.

## Cost

`(phi / n).max()` underflowed to 0 again, and the maximum of a rolled or clipped `n * n` overflowed, as in NumPy and 0.5.0. That takes
values outside float32's range, while the new bugs took only a cap or an upgrade. 209 was then fixed without a change of type.
The maximum of a plain product, such as `(x * x).max()`, is float64 as in 0.5.0, and is compared as a float64.

## What did not work

Three narrower changes were rejected on paper. Stopping the widening at a cap would miss a field that the simulation itself
saturates. Rounding the number in a comparison would miss the comparisons that the analyst makes on results. Keeping the cap
unrounded would make `y == y.max()` false everywhere.
