# 1606: A joiner without a module gets a running recipe refused for every later run

State: fixed. Harm: stops. Found by the third core tester. 0.5.0 has it too.

## How it showed

A worker that lacked a recipe's module joined during a run, and was benched. At the simulation's next restart it served again, and the recipe was refused for that run and every later one, although two workers could load it.

## Cause

A job that has not started was refused as soon as any worker could not load it. That suits an analyst who has just submitted it, but a recipe makes a new job for each run.

Reading the code showed a second way. The worker that compiles a recipe was chosen by the recipe's number, so it could be the joiner.

## Fix

The job of a recipe that has had one before is treated like a running job: the worker is benched, as in [901](901-unfit-joiners-fail-steps.md). It is refused only by the last worker that serves.

A recipe is compiled by a worker that has compiled it before. Without one, the choice is the longest-serving worker that has not failed at it.
If that one lacks the module too, the recipe is refused for that run, and the next run tries another.

In the case, all steps of the three runs are accepted.

## Test

`test_a_recipe_serves_the_next_run_beside_joiners_that_cannot_load_it` and `test_a_recipe_that_no_worker_can_load_any_more_is_refused_for_the_run` in `tests/simulated/jobs/test_campaigns.py`.

## Cost

Each run starts with an epoch or more in which the unfit workers are found again. A recipe that no worker can load any more takes an epoch for each group of them before it is refused.

## What did not work

Compiling again on another worker within the run was not built. A recipe that merely raises would be tried on every worker in turn.
