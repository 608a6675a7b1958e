# 6009: Two launches of one name are spliced

State: fixed. Harm: wrong. Found by a model, in a study of release 0.7.0.

## How it showed

Rank 0 of one Open MPI launch and rank 1 of another had the same `TAILRACE_SIMULATION`, as a requeued job has. They formed a run, and its step was `ok` with [0, 1]. The launcher's variables were set by hand.

## Cause

The name replaced the launcher's id.

## Fix

Both must agree. See [Ranks belong together by a launch id](../launch-ids.md).

## Test

`test_each_launch_has_one_id_of_its_own_whatever_has_started_its_launcher` in `tests/cluster/bridge/test_launch.py`.
