# 1964: An edit of a dict that a function also writes is missed

State: fixed. Harm: wrong. Found by the tester of the fixes to digests. The fix of [1865](1865-trial-of-a-helper-beside-the-recipe.md) caused it, so no release has it.

## How it showed

A function wrote to a dict, and read it only through `eval`, or through a `KeyError` that was caught under `with` or by its caller. After an edit of the dict, the old state went on as `ok`.

## Cause

The function's text seemed to prove that it could not read the dict.

## Fix

A plain dict's keys always count. Nothing is left out for a function that names `eval`, `exec`, `evaluate`, `globals`, `locals` or `vars`. The tester's three forms pass.

## Test

Two cases of `test_an_edit_beside_what_is_not_read_is_a_change` in `tests/unit/campaign/test_leftovers.py` fail without the fix.

## Cost

A trial call that leaves other keys in each batch job still resets the state. A list's length does not count, so an `IndexError` that only a caller catches would be missed in the same way. No tester has shown that.
