# 9290: A dict takes the room for the largest task of a higher job that is between two programs

State: fixed. Harm: stops. Found by the developer of campaigns, a model, through a test that failed now and then.

## How it showed

`test_a_lower_job_takes_no_memory_of_a_higher_one_that_is_compiled_for_a_leg[True]` failed in some runs, on 0.8.0 too.
Whenever the lower dict came while the higher recipe was being compiled for the leg, it was taken on, and the recipe was refused. The test passed only if the dict came later.

## Cause

A job's reservation ([5608](5608-refused-job-takes-a-higher-ones-memory.md)) had its executors' own bytes, but not the room for large tasks, which the jobs of one priority share.

## Fix

The reservation has that too, and it counts as it does among running jobs.

## Test

`test_a_dict_takes_no_room_of_the_largest_task_of_a_job_that_is_compiled_for_a_leg` in `tests/simulated/jobs/test_records.py`, which forces the order.

## Cost

None.
