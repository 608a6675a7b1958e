# 1061: Probes freeze the scheduler at each plan

State: fixed. Harm: stops. Found by the tester of the rank's and the client's fixes.

## How it showed

With two analyses of 8,000 probes on 32 ranks, the scheduler stood for about 6 s at the submit, and again as a peek began and ended. A top alert skipped 23 of 95 steps.
It came from the fixes of [501](501-many-boxes-stall-put.md) and [502](502-jobs-cut-each-other-up.md), and 0.5.0 did not have it.

## Cause

The scheduler divides the piece of each kind of rank, and with probes every rank is a kind of its own. Sharing compared every pair of reads. Its budget was chosen for one rank, and the scheduler paid it 32 times.
The sizes of static arrays went through the same code, and a new scheduler works all of it out again after a failover.

## Fix

`boxes.Index` finds the boxes that meet a given one by bisection, so the work of sharing is close to linear in the boxes. The rank and the scheduler still run the same code.
In the case the alert skips nothing, and the scheduler uses 2.2 s of CPU, where it used 18 to 21 (1.1 in 0.5.0).

| One `Demand` for 32 ranks, in seconds of CPU | Before | After |
|---|---|---|
| Two sets of 8,000 probes | 4.3 | 0.53 |
| The same, of a static array | 1.7 | 0.27 |
| A mask of 6,400 rows, above the whole field | 2.6 | 0.44 |

That is also what a failover pays. No failover was timed.

## Test

`test_sharing_compares_each_read_with_only_a_few_others` in `tests/unit/bridge/test_tiles.py` counts comparisons, and the test after it checks the index against comparing each box.

## Cost

Each plan still takes time in proportion to all boxes, and each read is looked up once for each earlier pipeline.
The limit of 1,024 added boxes now also counts those that a later subtraction removes, so a pipeline may get its own copy slightly sooner.

## What did not work

Two other ways were considered and not built. `boxes._apart` separates probes, but a mask and the field around it stay one group. A bound in place of the division would refuse jobs that fit.
