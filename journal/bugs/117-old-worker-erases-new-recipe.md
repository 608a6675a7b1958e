# 117: An old worker erases a new cluster's recipe

State: fixed. Harm: lost. Found by the core tester.

## How it showed

A worker of a dead cluster woke after a new one had taken a recipe, but before its first run. The recipe was gone.

## Cause

Of two placements with jobs, the one with a run won, whatever their epochs.

## Fix

Between placements that have had jobs, only the epochs decide, which [110](110-slow-clock-scheduler.md) made safe. A new recipe could now erase a living run whose workers are late. So no request is served while ranks still hear such workers.

## Test

`test_a_newer_recipe_outranks_an_older_run_but_a_newer_run_without_jobs_does_not` in `tests/unit/scheduler/test_succession.py`. The case passes.

## Cost

None measured.

## What did not work

Keeping the jobs of both clusters was considered, and not built. It would revive jobs that the operator believes gone, such as one that steers "stop".
