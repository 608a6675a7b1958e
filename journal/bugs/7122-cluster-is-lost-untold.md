# 7122: `--notify` says nothing of a run whose cluster is replaced, given up or stopped with its pool

State: fixed. Harm: promise. Found by the physics tester, a model.

## How it showed

A run got no event at all if it was killed with its cluster and a new cluster came within 10 s, if the command's `--timeout` was shorter than 10 s, or if its pool was stopped.

## Cause

`cluster-lost` needed 10 s of silence, or the stop of an ordinary cluster.

## Fix

Wherever the command learns that it will hear no more of an open run, it sends `cluster-lost`, unless it has just done so.

## Test

`test_a_command_that_gives_up_on_its_cluster_tells_of_that` and `test_watch_tells_of_a_pool_that_is_stopped_under_a_member` in `tests/cluster/cli/test_notify.py`.
For a replaced cluster the suite has only a unit test, in `tests/unit/client/test_notices.py`. That case was also run by hand on real processes.
