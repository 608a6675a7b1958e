# 5096: A weighted variance is wrong if its weights are a float32 product

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

`np.cov(x, aweights=p ** 2)` was `ok` 1.787 for 2.386 with momenta near 1e-24, and infinite with weights near 3e19 (L9, Q3). The last release has it too. It showed in every run, and the control passes.

## Cause

`_covariance` squares `weights.astype(float)`, which hides the product, while the total weight is widened (`graph/functions/columns.py`). It needs `in_double`.

## Fix

The weights' products are widened before the cast.

## Test

`test_products_in_weights_and_extremes_give_what_float64_gives` in `tests/unit/graph/test_precision.py`.

## Cost

None.
