# 4223: A rollback that closes before its recorder comes is forgotten

State: fixed. Harm: wrong. Found by the tester `returns`, a model.

## How it showed

A short batch job went back to step 10 after a blow-up, and its `submit --keep` came after the run had closed. The next restart went on from the abandoned run: `ok` 20011, with no reason.

## Cause

A run entered a recipe's history only while it was open.

## Fix

A run that is over is entered too, if the recipe resumes from a directory whose runs are all older, and no job of that name or directory has served it. Without those conditions a new campaign on a standing cluster would begin with a stranger's run, and a backup could not undo a trial.

## Test

`test_a_rollback_that_has_closed_before_its_recipe_came_is_noted` in `tests/cluster/campaign/test_trials.py`.
