# 1045: Retired workers do not wait for the next scheduler

State: fixed. Harm: lost. Found by the tester of the copies' fixes.

## How it showed

Between runs, two workers got SIGTERM in favour of a new one. In two cases they left with a recipe's only state, as in 0.5.0:

- The operator restarted the scheduler, and the new worker was paused meanwhile. The old ones exited with code 1.
- The scheduler crashed just before the new worker started. The old ones exited with code 0.

## Cause

Both look like the stop of a whole cluster, which must be quick ([107](107-sigterm-cut-short.md)). In the first, the scheduler has ended and no peer answers, as in a batch job that has lost a node.
In the second, every worker that the old ones know of is leaving.

## Fix

SIGTERM no longer stops a cluster, so there is nothing to tell apart. A worker stays while a job runs or a state is unsaved, whoever else may come, and `tailrace stop` ends a cluster ([retiring](../retiring.md)).

## Test

`test_it_waits_with_an_unsaved_state_however_late_the_taker_is` in `tests/simulated/recovery/test_leaving.py`, and `tests/cluster/worker/test_leaving.py` on real processes.

## Cost

A script that stops a cluster by signalling its workers must call `tailrace stop` instead.

## What did not work

The first attempt found no rule for the second case, because it looked only at what comes over the network.

In 0.6.0 a new worker left a note beside the contact file, and leaving workers asked its writer and their peers whether any would stay. That missed a worker that was given `tcp://`, and one that stayed silent for 10 s after the scheduler had ended.
No rule could do better: in the simulator, each one that passed those stories failed the stop of a whole cluster, which gives the old workers the same events.

With the notes alone, 3 of 10 runs of the real test still lost the data on a busy machine. A worker noticed only on its next tick that a scheduler was back.
A placement that came before that tick made it forget the new worker, and it left. It now notices with the first message.

Waiting whenever the scheduler has crashed, and not been stopped, was not built. It would hang a script that cleans up after that crash, and still lose the state during a planned restart.
