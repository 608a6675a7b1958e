# 5095: An average is 0 if its static weights are a float32 product

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

`np.average(te, axis=1, weights=n0 ** 2)` with a static density of 3e19 was `ok` 0 for 100 (L9). It is a relative of 4602, and the last release has it too. It showed in every run, and the control passes.

## Cause

`_average` sums `weights.astype(double)`, which hides the product, so only the divisor overflows (`graph/functions/reductions.py`). It needs `in_double`.

## Fix

The weights' products are widened before the cast.

## Test

`test_products_in_weights_and_extremes_give_what_float64_gives` in `tests/unit/graph/test_precision.py`.

## Cost

None.
