# 6200: A new submission says only at its first change that a function began again

State: open. Harm: wrong. Found by a model, while it fixed 6008.

## How it showed

A function counts rare events in its own variables. Its recipe is submitted anew for a restart, as on a new cluster. Until the next event, its results are `ok` with a count of 0, and have no `since` and no `reason`.

## Cause

That a function has changed its variables is known only to the watermarks of the same submission. Nothing saves it.

## Fix

None yet. The recorder could store the fact beside the analysis' definition, and hand it to the next submission.

## Test

The expected failure of `test_a_recipe_that_is_submitted_anew_at_a_restart_says_that_it_begins_again` in `tests/cluster/own_code/test_remembering.py`.
