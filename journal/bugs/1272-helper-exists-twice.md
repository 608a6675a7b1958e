# 1272: A helper beside the recipe exists twice, and one misses its settings

State: fixed. Harm: wrong. Found by the comparison with the analyst's own process in `tests/cluster/own_code`.

## How it showed

A recipe set `config.GAIN = 2`, and a function computed with the file's 5, as `ok`. The function was under `functools.cache`, or imported `config` as it ran, or lay in a plain subfolder.

## Cause

A module beside the recipe travels as a copy. Those three reach it by its name, and so get a second module, which is imported from its text.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). A helper exists once in a copy, and an import inside a function finds that one.

## Test

`tests/cluster/campaign/test_subfolder_helpers.py`.

## What 0.6.0 did

The rest of this entry describes that release, whose mechanism is gone.

A setting at the top of the recipe travels to that second module as in [bug 813](813-changed-module-setting-is-ignored.md).
One that `analyses` makes is passed on from the copy before each call, by `campaign/recipe_modules.py`.

That now holds for an object that the recipe took by `from config import OPTIONS` too.

What remains: a change to the second module does not reach the copy ([1784](1784-twin-overwrites-a-later-setting.md)). And changes are passed on only when a function is handed to `map`, `apply` or `scan`. Code that runs in `analyses` itself may still read the other module's value.
A class of such a module is two classes as well.

## Cost

None that was measured.

## What did not work

Sending such a module as text alone would leave just one. It was rejected on paper: one import inside a function would make the workers import a whole package and all that it needs, and readers of the results would need it for its classes.

Letting the second module be the copy was rejected on paper too. A `from config import GAIN` in another helper would then see the recipe's value, where the analyst's process had the file's.
