# 9213: A cancel in one member is undone, and its results leave the table

State: fixed. Harm: wrong. Found by the tester of the operator's tools, a model.

## How it showed

After `tailrace cancel` on one member's own cluster, the pool submitted the job again, and `Pool.table` silently lacked that member.

## Cause

A home submitted every job that was not active. The table read only the newest job of the name, and passed over its `KeyError`.

## Fix

A job that a cluster has had, and that was cancelled there, stays cancelled, with a remark. A table names every member that it leaves out.

## Test

`test_a_job_that_is_cancelled_in_one_member_stays_so_and_keeps_its_results` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
