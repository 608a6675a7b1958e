# 8504: A running member never returns to a pool that is started again

State: fixed. Harm: stops. Found by the tester of pools, a model.

## How it showed

After `tailrace stop`, and `tailrace pool` in the same folder, the member had 23 of 400 steps accepted, and the status called it `ended` while it ran. A simulation on an ordinary cluster goes on after the same commands.

## Cause

`RankShell._is_in_no_run` is false while the rank has a session, even with a dead cluster, so it never asks for a place. This is from reading.

## Fix

Rank 0 asks for a place whenever its links to the cluster are lost, and withdraws the request once they are back. So a failover writes and removes one empty file.
A member that asks while its open cluster does not answer is still called `running`, with that remark.

## Test

`test_a_running_member_returns_to_a_pool_that_was_stopped_and_started_again` in `tests/cluster/pool/test_troubles.py`. The tester's case passed.

## Cost

A living member that reaches the folder but not its cluster keeps its place until it ends.
