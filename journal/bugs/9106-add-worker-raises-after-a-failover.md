# 9106: `LocalCluster.add_worker` raises while a stand-in leads

State: fixed. Harm: promise. Found by the tester of clients and connectors, a model.

## How it showed

After `cluster.scheduler.kill()`, `add_worker` raised "a process of the cluster ended with status -9 as it started", although the cluster was healthy.

## Cause

Every call waited for the first scheduler's address in the contact file, and checked that scheduler's process.

## Fix

A call waits for, and checks, only the processes that it has started.

## Test

`test_a_worker_can_be_added_while_a_stand_in_leads` in `tests/cluster/test_stand_ins.py`.

## Cost

None.
