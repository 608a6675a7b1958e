# 8021: `np.power` in a sum differs from NumPy at the ends of the range

State: fixed. Harm: wrong. Found by the tester of the executors, a model.

## How it showed

In a sum, `np.power(-inf, 0.5)` was infinite where NumPy gives NaN. `x ** -1.5` was 0 for `x` above 1e205, where NumPy's is subnormal.

## Cause

The compiled power follows C, but NumPy takes a square root for the exponent 0.5. The power -1.5 was the inverse of the root's cube, which overflows first.

## Fix

The exponent 0.5 is a square root. The power -1.5 divides by the root and then by its square (`graph/ir/chaining.py`).

## Test

`test_a_sum_of_np_power_has_numpys_values_at_the_ends_of_the_range` in `tests/unit/simd/test_elementary.py`.

## Cost

A second division for the power -1.5. The last bit of such terms may change.
