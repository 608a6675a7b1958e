# 5099: The PCA of columns in different units is still off by up to 12%

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

For five correlated columns with scales from 1e-4 to 1e2, a variance was off by 1.6% to 12% in the worst six of 200 beams (A4, A5). In 400 other random PCAs, 8 were off by over 0.1%, each with an `error` of 0, where NumPy's SVD was right to 1e-8. It is what the fix of 4610 has left. It showed in every run, and the control passes.

## Cause

`leading` takes `decompose_scaled` only if a wanted value has been set to exactly 0 (`analyses/pca/lanczos.py`). A value just above the threshold is published with the eigensolver's noise.

## Fix

The scaled decomposition is taken whenever a wanted value has lost half of its digits, and the features' scales differ.

## Test

`test_each_variance_of_columns_with_unequal_scales_has_its_digits` in `tests/unit/graph/test_particles.py`.

## Cost

Those PCAs take a second, whole decomposition on each step.
