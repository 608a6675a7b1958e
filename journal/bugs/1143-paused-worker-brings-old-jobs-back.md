# 1143: A paused worker brings the old jobs to an empty cluster

State: fixed. Harm: promise. Found by the tester of dismissal.

## How it showed

One of three workers was paused while the operator removed the contact file and started an empty cluster. The new scheduler was restarted before it had a job, and a simulation joined.
When the worker woke, the old recipe came back, and the cluster spent about 10 s in recovery. The case passes without the restart. In 0.5.0 the recipe came back too.

## Cause

Only the scheduler that found no file knew that the cluster was to begin empty. Nothing handed that on.
The next scheduler took on a worker of any cluster until it had had a job. See [1081](1081-old-worker-erases-living-cluster.md).

## Fix

The list beside the contact file hands it on. See [1142](1142-replaced-scheduler-wakes-during-a-restart.md).

An operator who removes that list too leaves nothing to go by. The second scheduler then sees just what it would after a restart on an old copy of the folder, where dismissing the worker loses data. So it keeps the jobs.

## Test

`test_paused_workers_bring_no_jobs_to_an_empty_cluster_whose_scheduler_has_restarted` in `tests/cluster/test_succession.py`, which was expected to fail before. The case passes.

## Cost

As in 1142.
