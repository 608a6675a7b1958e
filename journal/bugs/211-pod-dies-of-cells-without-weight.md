# 211: Huge values under a weight of 0 end a POD

State: fixed. Harm: wrong. Found by the answers' tester.

## How it showed

A perturbation of 1e-30 beside wall cells of 1e19 with weight 0: after the first renewal of the basis every step was left out, and the modes were NaN.

## Cause

The frozen basis has rows of unit weighted length, and a float32 unit for each feature. In the wall the entries were 1e49, so the unit was infinite, and infinity times the weight of 0 spoiled every inner product.

## Fix

An entry that float32 cannot hold is stored and published as 0. It can only lie under a weight of 0, or under one below 1e-74. The latter would change the variances, so it fails the step and says to scale the weights.

## Test

`test_huge_values_under_a_weight_of_0_change_nothing` in `tests/unit/analyses/test_analyses_pca.py`, for both methods and three types. The sketch had NaN in its modes for the same reason.

## Cost

Two more passes over each tile of a renewal, while it is in the cache.

## What did not work

Setting all cells of weight 0 to zero would be simpler, but their entries say how they vary with the modes, which programs may use.
