# 1384: One tiny element makes a recorded profile NaN

State: open. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

For a float32 Gaussian that narrows, the recorded `(n / 3).max(axis=2)` had 1, 1, 1, NaN, NaN, NaN at its centre, on six steps that were all `ok`.
The last three rows were in `value#2`, so a mean of `value` left them out. It came with the fix of [209](209-feeding-arithmetic-stays-float32.md), and was in no release.

## Cause

The result is float64 on each step where any element is under 1e-38. A recording starts another variable for another type, which `to_xarray` does not.

## Fix

None yet.

## Test

`test_one_tiny_element_leaves_a_recorded_profile_in_its_variable` in `tests/unit/graph/test_indices_and_extremes.py` is expected to fail.

## Cost

None.

## What did not work

Nothing was tried.
