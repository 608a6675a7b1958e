# 1128: A helper in a plain subfolder loses what the recipe has set in it

State: open. Harm: wrong. Found by the tester of the follow-up fixes.

## How it showed

A recipe called `helper.configure(1.0)`, and the workers computed with the file's 5.0, as `ok`. The helper was in a folder without an `__init__.py`. 0.5.0 refuses such a recipe, and has the same fault if the folder is on the workers' path.

## Cause

Since the fix of bug 1029, such a module goes as text, and is imported afresh. The check of bug 813 passes over a variable that the module itself can change.

## Fix

None. With an `__init__.py` in the folder, the settings arrive.

## Test

`test_a_neighbour_in_a_subfolder_keeps_what_the_recipe_has_set_in_it` in `tests/cluster/campaign/test_own_code.py` is expected to fail.

## Cost

None.

## What did not work

Sending all such modules as they are was bug 1029. Sending just those that can be pickled cured this case, but caused bugs 1181 to 1184, one of which loses a saved state. So it was undone.

Still to try: import the module from its text, and send along only the variables that the recipe has changed.
