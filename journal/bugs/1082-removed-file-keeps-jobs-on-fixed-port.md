# 1082: With a fixed port and token, a removed contact file keeps the jobs

State: fixed. Harm: promise. Found by the tester of the schedulers' fixes.

## How it showed

The scheduler was restarted without its file, on the same port and with the same token. The old recipe came back, and analysed the next simulation. 0.5.0 did the same.

## Cause

Workers dialled the contact that they remembered, and handed over their jobs before they read the new file.

## Fix

The scheduler has such a worker wait until it has read the file, and then dismisses it. See [1081](1081-old-worker-erases-living-cluster.md).

## Test

`test_workers_bring_no_jobs_to_an_empty_cluster_at_the_same_address` in `tests/cluster/test_succession.py`. The case passes.

## Cost

Those workers join up to 2 s later.
