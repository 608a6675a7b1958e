# 1143: A paused worker brings the old jobs to an empty cluster

State: open. Harm: promise. Found by the tester of dismissal.

## How it showed

One of three workers was paused while the operator removed the contact file and started an empty cluster. The new scheduler was restarted before it had a job, and a simulation joined.
When the worker woke, the old recipe came back, and the cluster spent about 10 s in recovery. The case passes without the restart. In 0.5.0 the recipe came back too.

## Cause

Only the scheduler that found no file knows that the cluster is to begin empty (`begins_empty` in `scheduler/process.py`). The file does not hand that on.
The next scheduler takes on a worker of any cluster until it has had a job. See [1081](1081-old-worker-erases-living-cluster.md).

## Fix

None yet. Cancel the old jobs, or stop the old workers too.

## Test

`test_paused_workers_bring_no_jobs_to_an_empty_cluster_whose_scheduler_has_restarted` in `tests/cluster/test_succession.py`, which is expected to fail.
