# 1272: A helper beside the recipe exists twice, and one misses its settings

State: partly fixed. Harm: wrong. Found by the comparison with the analyst's own process in `tests/cluster/own_code`.

## How it showed

A recipe set `config.GAIN = 2`, and a function computed with the file's 5, as `ok`. The function was under `functools.cache`, or imported `config` as it ran, or lay in a plain subfolder.

## Cause

A module beside the recipe travels as a copy. Those three reach it by its name, and so get a second module, which is imported from its text.

## Fix

A setting at the top of the recipe travels to that second module as in [bug 813](813-changed-module-setting-is-ignored.md).
One that `analyses` makes is passed on from the copy before each call, by `campaign/recipe_modules.py`.

What remains: a change inside `analyses` is missed if it goes the other way, from the second module to the copy, or is made to an object that the recipe took by `from config import OPTIONS`.
A class of such a module is two classes as well.

## Test

The cases `cached`, `late_import`, `second_module` and `shared_dict` in `tests/cluster/own_code`.
`test_a_change_to_an_imported_name_reaches_a_helper_in_a_subfolder` in `tests/cluster/campaign/test_subfolder_helpers.py` is expected to fail.

## Cost

None that was measured.

## What did not work

Sending such a module as text alone would leave just one. It was rejected on paper: one import inside a function would make the workers import a whole package and all that it needs, and readers of the results would need it for its classes.
