# 1701: A smaller worker that joins is overfilled by a backlog

State: fixed. Harm: promise. Found by the simulator's seed 1840142. It was not shown on real processes.

## Since [the ledger](../ledger.md)

The joiner gets no duty until the backlog fits on it, and nothing is lent meanwhile. The status stays `degraded` for that long, which beside a hung analysis is until its job is cancelled.
See `test_a_smaller_worker_becomes_the_only_standby_once_the_backlog_fits_on_it` in `tests/simulated/jobs/test_memory.py`.

The sections below tell how things stood before that.

## How it showed

In the seed, a hung analysis' backlog grew while the smaller of two workers was paused. That one then returned, became the standby, and held 1% more than its share for input.
A story with no fault did worse. Three workers had a backlog of 45 steps, and a fourth joined with a quarter of their memory. It held 56% more than its share.

## Cause

A worker with room for eight steps gets an equal share of the ranks and the second copies. The budget then shrinks to fit it, but the steps that were admitted before stay.

## Fix

If a worker could not hold its share of the present backlog, the weights are worked out again with that backlog (`assignment.arrange_for_backlog`). The smaller worker then gets fewer ranks, and stands by for nobody.
That placement is taken only if it fits, and keeps every second copy as far from its first as before.

**What remains.** If the smaller worker is the only other one, or its machine is the only other, it must take the second copies, and is overfilled until the backlog has gone. The seed is of that kind.
The steps are accepted and need two holders, and no other is there. So either they stay open to one fault, or the worker passes its share. Losing nothing comes first.

## Test

`test_a_smaller_worker_that_joins_takes_no_more_of_a_backlog_than_it_has_room_for` in `tests/simulated/jobs/test_memory.py`. The test after it has what remains, and is expected to fail.

## Cost

The joiner keeps its smaller share until the next epoch, even once the backlog has gone.

## What did not work

Always counting the backlog in the weights was not built. Every failover of an overloaded cluster with unequal workers would then move more ranks.
