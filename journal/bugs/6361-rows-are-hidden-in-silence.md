# 6361: A recipe without states has its rows hidden in silence

State: fixed. Harm: promise. Found by the restart tester.

## How it showed

A simulation that passes no `follows` was rolled back from step 20 to 12, and later restarted at 16. Its recipe had only a maximum.
`open_results` then showed the steps from 16 on and no others, and nothing said why. Version 0.7.0 had chosen a parent by the times.

## Cause

The restart had two candidates, so it followed neither. Only an analysis with a state said so, in its first `reason`.

## Fix

The recorder warns of such a run whatever the recipe, with the same cause and remedy, and says how to see the hidden rows.

## Test

`test_a_recipe_without_states_is_told_too_that_its_rows_are_hidden` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

The warning is in the recorder's log and not in the rows. A job's table, without a recorder, still leaves the rows out without a word.
