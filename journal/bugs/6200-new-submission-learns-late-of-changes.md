# 6200: A new submission says only at its first change that a function began again

State: fixed. Harm: wrong. Found by a model, while it fixed 6008.

## How it showed

A function counts rare events in its own variables. Its recipe is submitted anew for a restart, as on a new cluster. Until the next event, its results are `ok` with a count of 0, and have no `since` and no `reason`.

## Cause

That a function has changed its variables was known only to the watermarks of the same submission. Nothing saved it.

## Fix

A fresh copy counts as whole only if the copy before it is known to have stayed unchanged. A campaign keeps that knowledge with each run, and saves it in `states.json`.
Without it, `since` moves to the fresh copy's first step. See [fresh copies](../fresh-copies.md#what-earlier-jobs-knew).

## Test

`test_a_directory_tells_the_next_cluster_which_functions_had_changed_their_variables` and `test_a_recipe_that_is_submitted_anew_at_a_restart_says_that_it_begins_again` in `tests/cluster/own_code/test_remembering.py`.

## Cost

Where nothing is known, a function that changes nothing gets a `since` too, though no `reason`. That happens once for a directory of 0.7.0.
