# 9306: A restarted member on a dead machine is called finished

State: fixed. Harm: promise. Found by the tester of the fixes to pools and alerts, a model.

## How it showed

A member was running for the second time when its pool's machine was killed. The scan's page called it `finished`.

## Cause

Without a status, a member counted as finished if its report had a run. That was the run of its first launch.

## Fix

The report names the cluster of its run, and counts only for that one.

## Test

`test_a_restarted_member_whose_cluster_is_silent_has_not_finished` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
