# 4306: An adopted state is called saved, and is not

State: fixed. Harm: lost. Found by the tester of the part `backup`, a model.

## How it showed

An analysis of `u[::15]` adopted a state from another directory and took no step before the next checkpoint. The recorder said "Saved the states after step 29" with no state in `states/`, and the restart gave 30 for 45.

## Cause

A save dropped every state that was neither in memory nor listed in this directory or the previous one. That rule was meant for states that had been thinned out.

## Fix

Only an unlisted state of this very directory is dropped. Any other is copied from where it lies.

## Test

`test_a_state_from_another_directory_is_saved_before_its_analysis_takes_a_step` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None.

## What did not work

Nothing else was tried.
