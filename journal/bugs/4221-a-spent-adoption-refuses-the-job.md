# 4221: An adoption that is long over has the recipe refused

State: fixed. Harm: stops. Found by the tester `operator`, a model.

## How it showed

`--adopt` named a state in another directory, and stayed in the batch script. Once a purge had removed that directory's files, every batch job was refused.

## Cause

The helper process read the other directory before anybody knew whether the adoption was due, and an error there failed the whole recipe.

## Fix

Such an error counts only where a missing state would: if the analysis has no later state, and the run does not begin before the named one.

## Test

`test_an_adoption_that_is_over_does_not_need_the_other_directory` in `tests/cluster/campaign/test_trials.py`.
