# 2102: Inside `map`, a wrapped helper loses its `nonlocal` tie

State: fixed. Harm: wrong. Found by the tester of the second fixes. It is a rest of [2201](2201-nonlocal-tie-is-cut.md).

## How it showed

A function for `np.apply_along_axis` shared a `nonlocal` variable with a helper that it reached through a list, a `partial` or `np.vectorize`. It gave 0, as `ok`.

## Cause

The fix of [1922](1922-calls-inside-map-bind-late.md) gives the function cells of its own, and does not look inside those wrappers.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). The function and all that it reaches go into one pickle, which keeps the cell that they share.

## Test

`tests/unit/graph/test_calls_inside_map.py`.
