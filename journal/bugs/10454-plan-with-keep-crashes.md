# 10454: `tailrace plan --keep` crashes

State: fixed. Harm: stops. Found by the fixer of pools, a model, when a test failed. The fix of [10101](10101-a-folder-is-renamed-on-a-living-cluster.md) caused it, so no release has it.

## How it showed

From `bfa3b112` on, `tailrace plan --keep` crashed every time. Its rehearsal ended with neither a job nor a refusal.

## Cause

Since that fix, the scheduler drops a compilation that was made for another directory than the job's. A worker names the directory in what its helper has compiled.
The plan's rehearsal (`cli/plan/rehearsal.py`) stands in for that worker, and named none.

## Fix

The rehearsal names the directory too (`d94e997e`).

## Test

`test_plan_takes_a_members_cluster_and_recording_from_the_pool` in `tests/cluster/pool/test_pool.py` failed on every run in between.

## Cost

None.
