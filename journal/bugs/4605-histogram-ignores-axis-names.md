# 4605: The weights of a static array's histogram pair by position

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

With `psi` on (z, r) and `phi` on (r, z), `np.histogram(psi, weights=phi)` was [24, 28, 32, 36] for [6, 22, 38, 54].

## Cause

The weights were aligned by a product with ones. A product takes the order of the array that has time, so the weights kept their own.

## Fix

`weights_for` arranges the weights along the samples' axes first. Histograms, `bincount` and percentiles all use it.

## Test

`test_weights_pair_by_name_with_a_static_array` in `tests/unit/graph/test_meshes.py`.

## Cost

None that a user would notice. It was not timed.
