# 10550: Ranks wait in the lobby of a worker that is held down

State: partly fixed. Harm: stops. Found by the second tester of the limits, a model. The bug was never released.

## How it showed

Two of four workers had been paused, and were back but still held down. A new run then waited 1.5 s in place of 0.5. A redistribution took 6.5 and 9.2 s in two of four runs, and all steps were skipped meanwhile.

## Cause

Since [workers change in batches](../batches.md), one that waits for its epoch hears nothing from the scheduler. Its lobby then passes nothing on, but ranks were still given its address.

## Fix

Ranks are told only of workers that have been sealed on their present link (`Membership.sample_addresses`). The tester's new run then waited 0.5 s.

We did not simply answer such a worker. One that still runs an old epoch would take the answer for a sign that it is up to date.

What remains: running ranks keep the list that they read before the workers were lost. With the fix, a redistribution still took 3.4 to 3.8 s in four of five runs, against 0.4 s on `cb506f52` or without the pauses.

## Test

`test_ranks_are_not_sent_to_the_lobby_of_a_worker_that_waits_for_its_epoch` in `tests/simulated/recovery/test_batches.py`.
For what remains, `tests/known/cases/redistribution_waits_in_a_mute_lobby.py` is expected to fail.

## Cost

A rank that read the addresses before the worker was lost may still try it, as it may any silent worker.
