# 1402: A clock that stands still makes a rollback look like a mistake

State: fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

With a `time` in whole days, a run went to 39, a rollback from 20 to 29, and the next run began at 30. It went on from the abandoned run's state, and hid the good rows. Version 0.5.0 was right.

## Cause

The fix of [313](313-restart-follows-mistaken-run.md) let a clock go on from a checkpoint with a gap of 0. Where the abandoned run's clock stood still or had collapsed, the rollback's first time fitted its later checkpoint too.

## Fix

A run is doubted only if its first time fits the other checkpoint better than its own first step, by half a time step.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_rollback_is_believed_where_the_abandoned_runs_clock_stood_still` in `tests/unit/campaign/test_lineage.py`.

## Cost

While a clock stands still, it cannot show a wrong `first_step`, just as if there were no `time`.

## What did not work

Nothing else was tried.
