# 2104: An array of zeros that is also a default fails every step beside C code

State: fixed. Harm: stops. Found by the tester of the second fixes. The second fix of [1452](1452-copy-cuts-a-hidden-tie.md) caused it, so no release has it.

## How it showed

A helper used `ctypes`, and had `W = np.zeros(2)` and `def g(w=W)`. Once the recipe had filled `W`, each step failed with "'tuple' object does not support item assignment".

## Cause

That fix sent the arrays of an object one by one, and so assigned into the tuple of defaults.

## Fix

It was undone. The tester's case passes.

## Test

`test_an_array_that_is_also_a_default_can_be_set_beside_compiled_code` in `tests/unit/graph/test_ties.py`. It was not run on the code before.
