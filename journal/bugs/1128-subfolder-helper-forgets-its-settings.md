# 1128: A helper in a plain subfolder loses what the recipe has set in it

State: partly fixed. Harm: wrong. Found by the tester of the follow-up fixes.

## How it showed

A recipe called `helper.configure(1.0)`, and the workers computed with the file's 5.0, as `ok`. The helper was in a folder without an `__init__.py`.

## Cause

Since the fix of bug 1029, such a module went as text, and was imported afresh. The check of bug 813 passes over a variable that the module itself can change.

## Fix

Such a module goes as it is, like any other neighbour. Only one that cannot be pickled goes as text.

What remains: that one still loses its settings. So does a helper that is reached as `tools.helper.f`, through its folder, to judge by the code.

## Test

`test_a_neighbour_in_a_subfolder_keeps_what_the_recipe_has_set_in_it` in `tests/cluster/campaign/test_own_code.py`. Its form with a lock is an expected failure. A state that 0.5.0 had saved with such a helper was also seen to go on.

## Cost

`tailrace submit` pickles such a module once more.

## What did not work

Sending all such modules as they are was bug 1029, and sending none was this one.
