# 1144: Workers that were given `tcp://` keep their jobs when the file is removed

State: fixed. Harm: promise. Found by the tester of dismissal.

## How it showed

The scheduler had a contact file, a fixed port and a fixed token, and the workers used `tcp://`. The operator stopped it, removed the file and started it again.
The manual says that running workers then drop what they hold, but the old recipe came back. The case passes if the workers use the file. 0.5.0 kept the recipe too.

## Cause

A scheduler that began empty dismissed only workers that follow a contact file, until it had had a job (`_refusal_of` in `scheduler/state_machine.py`).
That let the others bring their jobs to a scheduler that restarts where the old file is not. See [1081](1081-old-worker-erases-living-cluster.md).

## Fix

The list beside the contact file names the clusters that had that very file, and their workers are dismissed however they came. Any others still bring their jobs. See [1142](1142-replaced-scheduler-wakes-during-a-restart.md).

## Test

`test_workers_that_were_given_an_address_bring_no_jobs_to_an_empty_cluster` in `tests/cluster/test_succession.py`, which was expected to fail before. The case passes.

The test had to change. It asked a client of the old cluster, which shows the old jobs until the new cluster has its first epoch, and so failed with the fix. It now asks a new client, as the test of 1082 does.

## Cost

As in 1142.
