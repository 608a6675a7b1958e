# 9003: The manual's `tailrace.analyses.Alert` raises after a plain import

State: fixed. Harm: promise. Found by the tester of the record, a model.

## How it showed

`tailrace.analyses.Alert` and `.PCA` raised `AttributeError` until something else had loaded that package.

## Cause

The package loads its names on first use, and knew only its functions and classes.

## Fix

It loads `analyses` on first use too. That imports no Dask.

## Test

`tests/unit/test_public_names.py`.
