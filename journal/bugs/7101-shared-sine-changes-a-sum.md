# 7101: Another reduction changes the last bits of a sum

State: fixed. Harm: promise. Found by the tester of the executors.

## How it showed

The sum of `np.log(np.sin(x + 1) * np.exp(x))` had other bits in a pipeline that also took the maximum of `np.sin(x + 1)`.

## Cause

The two reductions shared the stored sine. That hid its addition from the rule of [7100](7100-two-roundings-of-one-function.md), which then chose our `exp` in place of NumPy's.

## Fix

A sum that may use functions of its own reads no stored result (`_slow_operations` in `graph/compile/sharing.py`). So its bits follow from its own expression.

## Test

`test_a_sum_keeps_its_bits_beside_a_maximum_that_needs_the_same_sine` in `tests/unit/simd/test_elementary.py`.
