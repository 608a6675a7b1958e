# 4602: Weights hide a product from a group's mean

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

`(n * n).groupby(surfaces).mean(weights=volume)` was `ok` infinity for float32 densities near 3e19.

## Cause

The mean cast its values with `astype`, which ends the arithmetic that a sum widens.

## Fix

`in_double` is the one way for library code to go to float64, and it widens the products first. Variances, norms and cumulative sums use it too.

## Test

`test_the_sums_of_a_mesh_see_the_true_values` in `tests/unit/graph/test_precision.py`.

## Cost

None that a user would notice. It was not timed.
