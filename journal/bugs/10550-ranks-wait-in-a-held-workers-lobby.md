# 10550: Ranks wait in the lobby of a worker that is held down

State: fixed. Harm: stops. Found by the second tester of the limits, a model. The bug was never released.

## How it showed

Two of four workers had been paused, and were back but still held down. A new run then waited 1.5 s in place of 0.5. A redistribution took 6.5 and 9.2 s in two of four runs, and all steps were skipped meanwhile.

## Cause

Since [workers change in batches](../batches.md), one that waits for its epoch hears nothing from the scheduler. Its lobby then passes nothing on, but ranks were still given its address.

## Fix

The scheduler opens such a worker's lobby at once, with an empty `LobbyAnswers`. The worker does not count that as an answer to its own request. If it still runs an old epoch, it would otherwise think itself up to date.
The tester's redistribution then took 0.6 s in three of three runs, and its new run as long.

## Test

`test_the_lobby_of_a_worker_that_is_held_down_works_though_the_worker_knows_itself_stale` in `tests/simulated/recovery/test_batches.py`.

## What did not work

We first left those workers out of the addresses that ranks are given. That cured new runs. But running ranks keep their old list, so a redistribution still took 3.4 to 3.8 s in four of five runs.
