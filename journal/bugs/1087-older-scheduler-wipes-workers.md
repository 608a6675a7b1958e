# 1087: A scheduler of 0.5.0 makes newer workers erase their stores

State: fixed. Harm: lost. Found by the tester of the schedulers' fixes.

## How it showed

A crashed scheduler was restarted with 0.5.0 by mistake, and 5 s later with the right version. All 28 accepted steps were lost.

## Cause

The file of 0.5.0 names no cluster, which the workers took for a new one. The next scheduler then made a new id too.

## Fix

A scheduler that found a file takes on workers of any cluster, until it has had a job. See [1081](1081-old-worker-erases-living-cluster.md).

## Test

`test_the_jobs_outlive_a_contact_file_that_names_no_cluster` in `tests/cluster/test_succession.py`. The case passes, with a right sum for all 144 accepted steps.

## Cost

None measured.
