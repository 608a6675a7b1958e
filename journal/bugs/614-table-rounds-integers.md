# 614: `to_xarray` rounds large integers

State: fixed. Harm: wrong. Found by the operator's tester.

## How it showed

With one step that had no value, 2\*\*60 + 1, + 2 and + 3 all came out as the same float. `to_pandas` kept them.

## Cause

xarray fills a gap with NaN, which makes the variable float64.

## Fix

A variable with integers beyond 2\*\*53 holds Python objects if it would otherwise become floats, as in `open_results`. The same goes, in both kinds of table, for a field that is such an integer on one step and a float on another.

## Test

`test_large_integers_stay_exact_beside_missing_steps` and the next, in `tests/unit/client/test_tables.py`.

## Cost

Such a variable is slow to compute with.

## What did not work

Nothing else was tried.
