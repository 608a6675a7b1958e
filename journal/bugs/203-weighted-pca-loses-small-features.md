# 203: A weighted PCA loses small float32 features

State: fixed. Harm: wrong. Found by the answers' tester.

## How it showed

With densities of 1e19 beside fields of 1e-6, and weights that put them on one footing, the exact PCA missed the leading modes, with `error` 0.

## Cause

The moments are summed in float32 if that resolves the leading directions. That was judged without the weights, which come in later and can bring any feature to the front. One scale serves all features, so the small ones' products had underflowed.

## Fix

With weights, the products are always float64.

## Test

`test_weights_bring_features_of_any_size_to_the_front` in `tests/unit/analyses/test_analyses_pca.py`, for NumPy and static weights.

## Cost

A weighted PCA of float32 runs the float64 loop, whose vectors have half as many lanes. Its time was not measured. A PCA without weights is as before.

## What did not work

Demanding that float32 resolves all directions would not do: it lets the weakest be wrong by a thousandth, and costs a full Cholesky factorisation for each piece.
