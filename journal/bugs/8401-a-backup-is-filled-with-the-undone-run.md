# 8401: A backup is filled with the run that it was to undo

State: fixed. Harm: wrong. Found by the tester of the operator's tools, a model.

## How it showed

A batch job with `--keep backup` and the last job's contact file had steps 20 to 39 of the run that had been rolled back, with `since=0` and no `reason`.

## Cause

The command went on with the recipe that had come back from the cluster before, which was still bound to the other directory.

## Fix

The command always submits its own recipe, and only the scheduler says whether that is the very same. See [restored-recipes.md](../restored-recipes.md).

## Test

`test_a_backup_is_not_filled_with_the_run_that_it_is_to_undo` in `tests/cluster/campaign/test_restored_recipes.py`.

## Cost

See [restored-recipes.md](../restored-recipes.md).
