# 2381: The loss of a large worker can overfill one of unequal workers

State: fixed. Harm: promise. Found by the property test of [the ledger](../ledger.md). The estimate is that of 0.6.0. It was not shown on real processes.

## How it showed

In 2 of 950 random histories, a worker held more pieces than its share after one loss, by 4% and by 55%. In two more, a job was refused a step for the same reason. All had workers of half the usual memory.

## Cause

`loads.shares_after_loss` estimates the next placement from the workers' weights. It misses two things. A worker may come to stand by for two others, since a small one stands by for nobody.
And if one worker has more weight than all the others together, the estimate does not let those take all of its share.

Seed 321 is the first case: a worker comes to hold 11 of 12 ranks, where 10 were estimated. Seed 342 is the second. Its large worker was its own standby, so that cluster had no cover for this loss in any case.

## Fix

The estimate no longer predicts the next placement. It names one that always exists, in which only the workers that can hold second copies hold anything, and each stands by for one other.
`assignment.arrange_for_backlog` falls back on that placement if the usual one has no room for the backlog or the reservations. [The ledger's entry](../ledger.md#after-a-loss) has the options.

Seed 342 is no longer played as it was. The model now loses no worker that holds both copies, since no memory is reserved for a loss that the data cannot survive. The status is `degraded` then.

## Test

`test_that_holds_for_the_loss_of_a_large_worker_beside_small_ones` in `tests/unit/scheduler/test_ledger.py`.
