# 947: A `KDTree` resets a state in every batch job

State: fixed. Harm: lost. Found by the operator's tester.

## How it showed

An unchanged recipe that used `scipy.spatial.KDTree` or `NearestNDInterpolator` always started afresh. The tester found 21 other objects of SciPy, pandas and xarray to be steady.

## Cause

An object counts by its pickle, and the tree's has memory addresses in it.

## Fix

A tree counts by its points, leaf size and box.

## Test

`test_a_tree_counts_by_its_points` in `tests/unit/campaign/test_identity.py`.

## Cost

None.

## What did not work

There is no general cure. Comparing the client's digest with the worker's would detect such an object, but could not say whether it has changed. `version=` serves for any other.
