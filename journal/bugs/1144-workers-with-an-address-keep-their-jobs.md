# 1144: Workers that were given `tcp://` keep their jobs when the file is removed

State: open. Harm: promise. Found by the tester of dismissal.

## How it showed

The scheduler had a contact file, a fixed port and a fixed token, and the workers used `tcp://`. The operator stopped it, removed the file and started it again.
The manual says that running workers then drop what they hold, but the old recipe came back. The case passes if the workers use the file. 0.5.0 kept the recipe too.

## Cause

A scheduler that begins empty dismisses only workers that follow a contact file, until it has had a job (`_refusal_of` in `scheduler/state_machine.py`).
That lets the others bring their jobs to a scheduler that restarts where the old file is not. See [1081](1081-old-worker-erases-living-cluster.md).

## Fix

None yet. Restart such workers too.

## Test

`test_workers_that_were_given_an_address_bring_no_jobs_to_an_empty_cluster` in `tests/cluster/test_succession.py`, which is expected to fail.
