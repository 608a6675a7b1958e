# 5381: `top` by a float32 product picks the wrong rows

State: fixed. Harm: wrong. Found by a fixer, a model, from a lead of an earlier one.

## How it showed

On a real cluster, `e.top(3, by=e["w"] * e["w"])` gave the rows 0, 1 and 2 for 8, 7 and 6, as `ok`, with float32 weights near 1e20 or 1e-30. With weights near 1 it was right.

## Cause

The key was computed in float32, where all squares were infinite or zero. The tie went to the lowest columns. `argmax` already saw such elements in float64.

## Fix

The key takes the same wide range as that of `argmax`. A key that float32 can hold is still NumPy's own.

## Test

`test_the_top_rows_are_chosen_by_the_true_products` in `tests/unit/graph/test_precision.py`.

## Cost

A key with a product takes eight bytes for each row of a batch. It was not timed.
