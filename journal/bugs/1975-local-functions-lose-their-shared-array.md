# 1975: Local functions inside `map` lose the array that they share

State: fixed. Harm: wrong. Found by the tester of the fixes to partial states. The first fix of [1922](1922-calls-inside-map-bind-late.md) caused it, so no release has it.

## How it showed

`np.apply_along_axis` of a function whose local helper fills a work array gave 0, as `ok`.

## Cause

Each function got a copy of its own of the arrays and containers in its variables.

## Fix

A function now keeps only what each variable refers to, and nothing is copied in a call that has a function. The tester's case passes.

## Test

`local_functions_that_share_an_array` in `tests/unit/graph/test_calls_inside_map.py`.
