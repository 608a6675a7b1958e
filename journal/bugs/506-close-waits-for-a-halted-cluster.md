# 506: `close` holds the simulation for 600 s while nothing can move

State: fixed. Harm: stops. Found by the record tester, and admitted in [second-copy.md](../second-copy.md).

## How it showed

After the loss of the scheduler's machine, or of the scheduler alone on lean memory, `close` took 600 s.

## Cause

A rank took any heartbeat from its primary to mean that its steps were still being taken.

## Fix

A heartbeat says whether the worker is out of touch with the scheduler or a peer. Once that has lasted 20 s and the primary has every piece, the longer wait no longer applies.
`close` then returns at 30 s, and names the steps as undelivered. The primary keeps them.

## Test

`test_close_leaves_a_halted_cluster_once_the_primary_has_the_steps` in `tests/unit/bridge/test_rank.py`. Both forms of the case return after 30 s.

## Cost

Those steps have one copy until the cluster recovers. They were never `accepted` on this rank. `Beat` has one more field.

## What did not work

Giving up after 30 s without progress had been rejected before, since slow links went 116 s without a result and recovered. Having every closing rank ask the scheduler was not built: it could follow a new, empty one.
