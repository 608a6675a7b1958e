# 1184: A helper's function misses a variable that `analyses` sets

State: fixed. Harm: wrong. Found by the second tester of upgrades.

## How it showed

`analyses` set `gains.GAIN = 2.0` and then called `gains.scaled`, which computed with the file's 5.0, as `ok`. The same line at the top of the recipe gave 2.0.

For a helper beside the recipe, 0.5.0 has this bug too. For one in a folder without `__init__.py`, 0.5.0 gave 2.0. There it came with the first fix of [bug 1128](1128-subfolder-helper-forgets-its-settings.md).

## Cause

cloudpickle gives the copy of a module one set of variables, and the copies of its functions another. `analyses` runs on those copies, so it sets a variable that the functions do not see.

## Fix

`executor/namespaces.py` pickles such a function with the copied module's own `__dict__` as its global variables. A function that travels without its module still takes only the variables that it uses.
A copy also stays a copy when it is pickled again. cloudpickle sent just its name if that process had imported a module of the same name.

## Test

`test_a_variable_that_the_recipe_sets_reaches_the_helpers_function` in `tests/cluster/campaign/test_subfolder_helpers.py`.

## Cost

A state that was computed with the ignored value starts afresh, since its definition now has the value that was set.
A saved object of a helper's class names two functions of that file, which must keep their names.

## What did not work

Undoing the first fix of bug 1128 mended only a helper in a plain folder. A module's `__dict__` cannot be replaced, so the module cannot take the functions' variables. The functions have to take the module's.
