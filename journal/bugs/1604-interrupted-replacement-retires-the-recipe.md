# 1604: An interrupted replacement retires the recipe

State: fixed. Harm: lost. Found by the third core tester.

## How it showed

An analyst pressed Ctrl-C while a dict with `replace=True` uploaded its program. The status still showed the recipe as running, but its states were let go, and the next run was not analysed. 0.5.0 has it too.

## Cause

A refused job brings back the recipe that it was to replace. One that was discarded because its analyst had gone did not.

## Fix

Both are discarded by one function.

## Test

`test_a_recipe_goes_on_if_its_replacements_analyst_leaves_during_the_upload` in `tests/cluster/client/test_resubmitting.py`.

## Cost

None that was measured.

## What did not work

The first design held.
