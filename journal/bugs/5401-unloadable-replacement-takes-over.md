# 5401: A replacement that no worker can load takes the running recipe's place

State: fixed. Harm: lost. Found by the suite.

## How it showed

`test_a_refused_replacement_leaves_the_recipe_whole[does not load]` failed in six of six runs on a busy machine, although it had passed in CI. `submit` returned, the old recipe was ended, and the new one could only fail its steps.

## Cause

A worker with no rank has none of the analyst's code in its share of the program, so it loads that without an error. The one worker with a rank failed, and its rank moved to the other. That one still counted as having loaded the job, since `TaskDriver.loaded` outlasts an epoch. So the job started before the scheduler had found that no worker could load it.

## Fix

A job is loading on a worker until that has loaded its share of the present epoch.

## Test

`test_a_replacement_is_refused_if_the_workers_that_take_its_work_over_cannot_load_it_either` in `tests/simulated/jobs/test_campaigns.py`.

## Cost

A job that has yet to start waits for one more report after a new epoch.

## What did not work

The first guess was a race in the client's wait for the refusal. A print there showed that the job really had started.
