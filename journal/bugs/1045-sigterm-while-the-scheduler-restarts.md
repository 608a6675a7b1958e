# 1045: Retired workers do not wait for the next scheduler

State: partly fixed. Harm: lost. Found by the tester of the copies' fixes.

## How it showed

Between runs, two workers got SIGTERM in favour of a new one. In two cases they left with a recipe's only state, as in 0.5.0:

- The operator restarted the scheduler, and the new worker was paused meanwhile. The old ones exited with code 1.
- The scheduler crashed just before the new worker started. The old ones exited with code 0.

## Cause

Both look like the stop of a whole cluster, which must be quick ([107](107-sigterm-cut-short.md)). In the first, the scheduler has ended and no peer answers, as in a batch job that has lost a node.
In the second, every worker that the old ones know of is leaving.

## Fix

For the first: a silent peer is abandoned only if the scheduler had stopped counting on it, or was changing the epoch when it ended (`worker/cluster/departure.py`).
So the state is still lost if the taker falls silent before the scheduler is stopped, and stays so for 10 s. The old workers then say so, and exit with code 1.

The second is open. Start new workers, see them in the status, and only then retire the old ones.

## Test

`test_it_waits_for_a_taker_that_is_paused_while_the_scheduler_restarts` in `tests/simulated/recovery/test_leaving.py`. The test after it is expected to fail, and shows the second case.

## Cost

If a machine falls silent just as the whole cluster is stopped, before the scheduler has missed it, the other workers wait for a second signal.

## What did not work

No rule was found for the second case. A new worker knows only the scheduler's address, so the old ones see just what they see when the scheduler and all workers are stopped.
Waiting there would hang every script that stops a cluster that way.
