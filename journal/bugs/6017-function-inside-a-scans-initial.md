# 6017: A function inside a tuple of a scan's `initial` fails every step

State: fixed. Harm: stops. Found by a model.

## How it showed

The manual allows a tuple or dict of numbers, arrays and functions of the first step. With `(0, lambda first: 0 * first)`, every step failed.

## Cause

Only an `initial` that was itself callable was called. Inside a tuple, the function became a part of the state.

## Fix

Functions inside tuples, lists and dicts are called with the first step. An object that can be called, such as a model, stays a part of the state, as does a field of a dataclass, since saved states hold those.

## Test

`test_the_initial_state_of_a_scan_may_hold_functions_of_the_first_step` in `tests/unit/graph/test_apply_state.py`.
