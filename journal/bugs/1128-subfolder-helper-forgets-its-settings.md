# 1128: A helper in a plain subfolder loses what the recipe has set in it

State: fixed. Harm: wrong. Found by the tester of the follow-up fixes.

## How it showed

A recipe called `helper.configure(1.0)`, and the workers computed with the file's 5.0, as `ok`. The helper was in a folder without an `__init__.py`. 0.5.0 refuses such a recipe, and has the same fault if the folder is on the workers' path.

## Cause

Since the fix of bug 1029, such a module goes as text, and is imported afresh. The first fix of bug 813 passed over a variable that the module itself can change.

## Fix

The module still goes as text, and the recipe takes along the variables that it has changed. [Bug 813](813-changed-module-setting-is-ignored.md) has the design, and its limits hold here too.
The process that compiles the recipe sets them before it runs `analyses`, so they enter the digests, and each call takes them on to the executors.

## Test

`test_a_neighbour_in_a_subfolder_keeps_what_the_recipe_has_set_in_it` in `tests/cluster/campaign/test_own_code.py`, and `tests/cluster/own_code`.
`tests/cluster/campaign/test_subfolder_helpers.py` shows that bugs 1181 to 1183 have not come back.

## Cost

A state that 0.5.0 computed with the file's value starts afresh, even if the setting was as harmless as `VERBOSE = False`.
If `analyses` itself made the setting, 0.5.0 digested the new value and ran with the old. Such a state goes on, since its digest is that of a right one.

## What did not work

Sending all such modules as they are was bug 1029. Sending just those that can be pickled cured this case, but caused bugs 1181 to 1184, one of which loses a saved state. So it was undone.
