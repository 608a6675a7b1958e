# 2503: A function that is looked up in `globals()` is no part of a definition

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A helper chose its model with `globals()[name](step)`. A constant of that model changed, and the average went on: 2,249 for 3,462, as in 0.6.0.

## Cause

The copy took the whole module, but the digest took only what the function names.

## Fix

Both ask `searched_modules` which modules travel whole.

## Test

`looked_up` in `tests/cluster/campaign/test_observed_reads.py`.
