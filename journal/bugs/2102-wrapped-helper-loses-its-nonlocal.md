# 2102: Inside `map`, a wrapped helper loses its `nonlocal` tie

State: open. Harm: wrong. Found by the tester of the second fixes. It is a rest of [2201](2201-nonlocal-tie-is-cut.md).

## How it showed

A function for `np.apply_along_axis` shared a `nonlocal` variable with a helper that it reached through a list, a `partial` or `np.vectorize`. It gave 0, as `ok`.

## Cause

The fix of [1922](1922-calls-inside-map-bind-late.md) gives the function cells of its own, and does not look inside those wrappers.

## Fix

None was tried. Without that fix, every lambda that is made in a loop would again see the last value.

## Test

`test_a_function_of_lines_sees_what_a_wrapped_helper_has_set_by_nonlocal` in `tests/unit/graph/test_calls_inside_map.py` is expected to fail.
