# 5097: A mean over particles overflows in the number that the step gives to every row

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

`(p**2 / p.max() ** 2).mean()` of a float32 column was `ok` infinity for 0.451 near 1e-24, and 0 near 3e19 (L9, Q3). The same values as a field give the right answer. The last release has it too. It showed in every run, and the control passes.

## Cause

`StepNumber` has neither `hides_products` nor a float64 twin, so widening stops there (`graph/ir/samples/rows.py`).

## Fix

`StepNumber` passes its argument on, and so has a float64 twin as a roll or a join does.

## Test

`test_products_in_weights_and_extremes_give_what_float64_gives` in `tests/unit/graph/test_precision.py`.

## Cost

None.
