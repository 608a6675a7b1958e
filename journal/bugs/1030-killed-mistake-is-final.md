# 1030: A wrong `first_step` that is killed before any checkpoint loses the state

State: fixed. Harm: lost. Found by the tester of the campaigns' fixes.

## How it showed

A restart from step 20 got `first_step=5`, and was cancelled after three steps. The corrected restart started afresh. It came with the fix of bug 310.

## Cause

A run was written down as it formed, but its times only at a checkpoint or at its end. Without times it passed for a rollback.

## Fix

The recorder also saves when the run's first and second step are accepted.

## Test

`test_a_mistaken_run_that_is_killed_before_a_checkpoint_has_left_its_times` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

Up to two more saves in each run. A mistaken run that is killed before the first of them still passes for a rollback.

## What did not work

Nothing was tried in vain.
