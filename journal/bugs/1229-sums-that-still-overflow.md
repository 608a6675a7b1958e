# 1229: Sums of a float32 product still overflow

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

At 1e20, sums of `n * n` were infinite or NaN behind a join with a float64 array, `np.diff(..., prepend=0)` and `np.fabs`, and as a histogram's weights.

## Cause

Joins and histograms cast their inputs, and a cast ends the arithmetic that a sum widens. `fabs` did not count as arithmetic.

## Fix

A join's own cast lets the products through (`precision.promoted`), and weights are widened first. `fabs`, `hypot` and `polyval` count as arithmetic.

## Test

`test_nothing_that_the_analyst_did_not_write_hides_a_product_from_a_sum` and the two tests after it, in `tests/unit/graph/test_precision.py`.

## Cost

That of [209](209-feeding-arithmetic-stays-float32.md), in these places too.

## What did not work

The first design held.
