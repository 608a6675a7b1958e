# 1384: One tiny element makes a recorded profile NaN

State: fixed. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

For a float32 Gaussian that narrows, the recorded `(n / 3).max(axis=2)` had 1, 1, 1, NaN, NaN, NaN at its centre, on six steps that were all `ok`.
The last three rows were in `value#2`, so a mean of `value` left them out. It came with the fix of [209](209-feeding-arithmetic-stays-float32.md), and was in no release.

## Cause

The result is float64 on each step where any element is under 1e-38. A recording starts another variable for another type, which `to_xarray` does not.

## Fix

`open_results` fills the rows of a wider variable into the narrower one of the same field, shape and labels (`recording/widths.py`). The values are still
read only when they are used. The stored format is unchanged, and `value#2` is still there for programs that read it.

## Test

`test_one_tiny_element_leaves_a_recorded_profile_in_its_variable` in `tests/unit/graph/test_indices_and_extremes.py`. The next test there keeps a field of another shape apart.

## Cost

Such a `value` is float64, and reading it reads both variables. Plain xarray or Zarr still shows those rows in `value#2` alone.

## What did not work

Recording in float64 from the start was rejected on paper. It doubles the size of every such recording, and does not help one that 0.5.0 began in float32.
