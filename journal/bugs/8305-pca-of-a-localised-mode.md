# 8305: The PCA of a localised mode is far too large

State: fixed. Harm: wrong. Found by the tester of values, a model.

## How it showed

A float64 field of 1e19 with a Gaussian envelope gave the variance 2.7e52 for 5.8e38, as `ok` with an `error` of 0.

## Cause

Where features differ much in size, the exact method decomposed their correlations. The square of a tail underflows, while its products with large features do not. So some "correlations" were 1e16, and dropping their negative eigenvalues inflated the largest variances.

## Fix

`decompose_scaled` takes its square root by Cholesky's method, largest feature first, and divides by no small feature's scale. No entry of a row exceeds its pivot, so a small feature cannot disturb a larger one, whatever its sums hold.

Trials of all three methods found two more wrong answers, which are fixed too:

- LAPACK's SVD of over 25 rows gives nothing below 1e-16 of the largest singular value. So 40 features of size 1 beside one of 1e19 had variances that were mere rounding. They now come from the trailing blocks of a QR factor.
- The truncated method measured its snapshots from the oldest. With `forget=0.01` and a field that faded by 1e22 within one batch, a variance was 40 to 70% off for good. It now measures from the newest.

The first trial had 600 scatter matrices of six kinds, against LAPACK's Jacobi SVD of the samples. These are the worst errors, as shares of the largest variance.

| Kind | Before | After |
|---|---|---|
| Gaussian tails | 16 | 3e-15 |
| A drifting blob | 9.8 | 1e-14 |
| Mixed units and a tail | 0.015 | 1e-15 |
| Mixed units: matrices of 100 with a variance that is off by over 1e-6 of itself | 29 | 0 |

The second had 480 runs of `evaluate`: all methods, four types, sizes from 1e-100 to 1e100, `forget` from 0.01 to 1, and modes that drift, fade, grow or stop. Besides the fading above, one was off: its ratios added up to 1.008, with variances below 1e-300.

## Test

In `tests/unit/analyses/test_analyses_pca.py`: `test_a_mode_whose_tails_underflow_has_the_batchs_variances`, `test_many_small_features_keep_their_directions_beside_a_huge_one_and_a_tail` and `test_a_field_that_fades_by_more_than_its_digits_within_a_batch_is_followed`.

## Cost

None showed: the first trial took 6.5 s before, and as long with the new root. No state has changed, and the exact method's saved states were right all along.

## What did not work

Falling back on the plain decomposition whenever the two disagree was rejected on paper. It would publish 0 for true small variances as soon as one feature has a tail. So was a threshold for underflow, which depends on each piece's scale and type.
My first root set every entry within the noise to 0. That made a blob's variance of 1e-13 of the largest 23% short.
