# 303: A forgotten first step thins out the true states

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

On a standing cluster, with the directory's room in use, a run forgot `first_step`. Its saves removed the true run's states, and the right restart found none.

## Cause

Thinning spared superseded states only if their line was not among those being saved. A standing cluster still holds the true line's last states, and saves them too.

## Fix

The states of all runs before the latest start from step 0 neither count nor go (`lineage.before_latest_start`), whatever is being saved.

## Test

`test_a_run_that_forgot_its_first_step_thins_only_its_own_states` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

A directory in which the user starts over keeps the earlier states beside the new ones' room, as it already did with a new cluster.

## What did not work

Nothing else was tried.
