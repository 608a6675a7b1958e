# 3529: A firewall that answers with resets gets a living run aborted

State: open. Harm: stops. Found by the simulator's seed 8310019 of `racks`.

## How it showed

A firewall walled a machine off for 70 s. The run was aborted because three ranks had "vanished", although they were alive. They formed a new run, but the job was a dict and had ended, so no further result came.
The seed reports no other violation. It fails on `d6961401` and `32d31660`, and passes on `c33c5a9d`, whose random draws may differ.

## Cause

It was not traced. The [guarantees](../../docs/guarantees.md#limits) say that such a firewall can make a living process pass for dead. We did not establish whether this story lies within that limit.

## Test

`python -m tests.simulated racks 8310019`, on those commits.

`test_a_firewall_around_a_worker_and_some_ranks_ends_no_run` in `tests/simulated/recovery/test_evidence.py` is an expected failure, and passes if the firewall drops packets.
Its three ranks are walled off from the scheduler and two of three workers, which is the limit that the guarantees state. We did not check that the seed's story is the same.

## Why it stays

From outside, a firewall that resets every link and refuses every dial sends just what a machine sends whose processes have died. The one worker that still hears the ranks is behind the same wall.
A run whose ranks have died must be aborted within a minute, and this wall stands for 70 s. So any rule that passes the test breaks that promise when a worker dies with three ranks. Nothing was changed.

That argument has no model, and it covers only a wall that also cuts off the file system. Otherwise the walled worker could show beside the log that it and its ranks are alive.
Every abort would then wait for the file system and trust its caches, so that was not built.
