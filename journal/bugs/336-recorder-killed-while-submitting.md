# 336: A recorder that is killed as it submits cannot be run again

State: fixed. Harm: stops. Found by the operator tester.

## How it showed

The recorder was killed while its recipe was loading. The same command then said that a job of that name is running.

## Cause

The directory learnt the job's id only once the submit had returned.

## Fix

The name is noted first, and the cluster knows the job's directory from the proposal. A running job with that name and directory is the recording's own. The command goes on with it, and warns that it did not submit the file itself.

## Test

`test_a_recorder_that_is_killed_while_its_recipe_starts_can_be_run_again` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Noting the file's digest before the submit was rejected on paper: if the submit never arrived, the old job would pass for the new file's.
