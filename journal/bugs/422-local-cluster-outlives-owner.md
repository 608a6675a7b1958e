# 422: A `LocalCluster` outlives a process that has forked

State: fixed. Harm: promise. Found by the clients tester.

## How it showed

A script started a cluster and a process pool, and was ended by SIGTERM. The cluster went on.

## Cause

Its processes waited for the owner's end of a pipe to close, and the forked child had a copy.

## Fix

They also look twice a second at whether their parent has changed.

## Test

`test_a_local_cluster_ends_with_its_process_although_a_forked_child_lives_on` in `tests/cluster/worker/test_ordinary_process.py`. The case passes.

## Cost

None to speak of.
