# 1962: A long function stalls `submit`

State: fixed. Harm: stops. Found by the tester of the fixes to digests. The fix of [1865](1865-trial-of-a-helper-beside-the-recipe.md) caused it, so no release has it.

## How it showed

A generated formula of 800 assignments was ready after 60 s, where it had taken 7 s.

## Cause

The whole function was walked once for each name that it assigns.

## Fix

The names are gathered in one walk. The tester's case is ready after 8 s, in one run on a busy machine.

## Test

`test_a_long_formula_is_not_walked_again_for_each_of_its_names` in `tests/unit/campaign/test_leftovers.py` fails without the fix.
