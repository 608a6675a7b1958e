# 5098: A maximum is rounded to 0 or infinity before it meets a float64 number

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

For `s = np.maximum(p ** 2, 0)` near 1e-47, one job published the peak 1.6e-47, the mean 7.21e-48 and their quotient as `ok` 0 (L9). The peak less the mean was negative. Clips and quotients do the same, for fields and for particles. The last release has it too. It showed in every run, and the control passes.

## Cause

An extreme that keeps NumPy's type is `Rounded` (`graph/rules/extremes.py`). It is widened if it is published or summed, but not where plain maths promotes it to float64.

## Fix

Where a rounded extreme meets a float64 operand, its float64 value is used. That is the same number unless float32 cannot hold it.

## Test

`test_products_in_weights_and_extremes_give_what_float64_gives` in `tests/unit/graph/test_precision.py`.

## Cost

None. Two such extremes that meet only each other are still float32, as in NumPy.
