# 1184: A helper's function misses a variable that `analyses` sets

State: partly fixed. Harm: wrong. Found by the second tester of upgrades.

## How it showed

`analyses` set `gains.GAIN = 2.0` and then called `gains.scaled`, which computed with the file's 5.0, as `ok`. The same line at the top of the recipe gave 2.0.

For a helper beside the recipe, 0.5.0 has this bug too. For one in a folder without `__init__.py`, 0.5.0 gave 2.0. There it came with the fix of [bug 1128](1128-subfolder-helper-forgets-its-settings.md).

## Cause

cloudpickle gives the copy of a module one set of variables, and the copies of its functions another. `analyses` runs on those copies, so it sets a variable that the functions do not see.

## Fix

The fix of bug 1128 is undone, which mends it for a helper in a plain folder.

What remains: a helper beside the recipe still has it. Pass the value as an argument.

## Test

`test_a_variable_that_the_recipe_sets_reaches_the_helpers_function` in `tests/cluster/campaign/test_subfolder_helpers.py`. Its form with a helper beside the recipe is an expected failure.

## Cost

Bug 1128 is open again.

## What did not work

No fix was tried for what remains.
