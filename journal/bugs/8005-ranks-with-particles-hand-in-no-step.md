# 8005: Ranks that declare particles hand a new cluster no held step

State: partly fixed. Harm: promise. Found by the tester of the promises, a model.

## How it showed

After a cluster's replacement no rank [handed in](../testers/promises-0.8.md) the steps that it had put meanwhile, although no alert read the particles. Those steps stay `pending`. Ranks that close or redistribute before they have caught up [do the same](../testers/cluster-replacement.md).

## Cause

`RunSession.catch_up_from` gave up all parked steps if the earlier session declared particles. It still does if its leg has ended.

## Fix

Tiles of particles are handed in like those of elements: if the new readers ask for the same columns and filters, and `put` had copied them all. The new run takes over the memory that they lie in.

Ranks that close first do not wait for a job that may never come, and `test_ranks_that_close_meanwhile_do_not_wait` demands that. Ranks that have redistributed join the new cluster with their new blocks, so no job there can read the old ones.
In both cases the steps were never `accepted`, and `close` lists them as undelivered. Nothing was tried for those two, and they have no expected failure: the first would contradict that test, and in the second no job could use the steps.

## Test

The last three tests of `tests/simulated/recovery/test_catching_up.py`. The first of them was an expected failure.
