# 4610: The PCA takes a column in small units for noise

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

For x near 1e-6 and ux near 1e3, the second variance was 0 for 1.04e-12, with an `error` of 0.

## Cause

Noise was judged against the largest variance, which is all that an eigensolver can promise for the plain scatter matrix.

## Fix

If a wanted mode is lost and the features' scales are far apart, the correlations are decomposed in its place, and the modes come from a square root of the scatter matrix.

## Test

`test_the_pca_of_columns_in_different_units_keeps_the_volume_of_their_phase_space` in `tests/unit/graph/test_particles.py`. The product of the variances is right to 1e-9, for scales from 1e-30 to 1e19.

## Cost

Such a step takes one more eigendecomposition, a QR and an SVD of the features' matrix. That was not timed. Other steps keep their bits.

## What else was tried or weighed

A lower threshold alone would publish the eigensolver's noise. The POD and the truncated PCA of over 2,048 features have no scatter matrix of the features, and still judge noise against the largest variance.
