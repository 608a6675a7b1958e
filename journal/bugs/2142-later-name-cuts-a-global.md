# 2142: A function that uses a later name misses what its helper sets by `global`

State: fixed. Harm: wrong. Found by the tester of the fixes to closures and memory. 0.5.0 does not have it.

## How it showed

A function used a name that was defined after the `apply` call, and read `PEAK`, which its helper sets by `global`. It gave 0 for 80, as `ok`.

## Cause

Such a function's copy got globals of its own, which look the later names up. Its helper's copy had others.

## Fix

If one function needs those globals, all functions of that script in the same copy share them. The tester's case passes.

## Test

The test with `global` in `tests/unit/graph/test_shared_variables.py` fails in all four forms without the fix.

## Cost

Such a function is pickled twice when its call is written. A helper module that travels as a copy keeps its own globals, and was not tried.
