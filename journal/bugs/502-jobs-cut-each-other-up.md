# 502: Jobs that are cheap alone cut each other into thousands of boxes

State: fixed. Harm: stops. Found by the review tester.

## How it showed

One job watched 60 rows and 60 columns. When a mean of the field came at a lower priority, `put` overran its bound.

## Cause

Pipelines always shared their common elements. Each got what the earlier ones had left, which for crossing reads is the product of their boxes.

## Fix

Sharing has a budget (`tiles._Sharing`): 512 different reads of an array are compared, and 1,024 boxes added. A pipeline that would exceed either gets its own tile.
Pipelines with equal reads always share. Higher priorities go first, so a lower one never changes their tiles. The plan of memory runs the same code, and so counts the extra copies.

## Test

`test_jobs_together_cost_a_rank_little_more_than_each_alone` in `tests/unit/bridge/test_tiles.py` counts boxes and comparisons. In the case `put` now takes 3 ms at most.

## Cost

Common elements of such pipelines are sent and stored twice.
The scheduler takes longer to plan where all ranks differ: 1.3 to 1.8 s for 4,096 ranks with probes, where it took 1.0. With alike ranks it is unchanged.

## What did not work

A fixed limit on each pipeline's boxes was considered. It would have ended sharing on ranks with 64 blocks, and left a thousand pipelines of one row each quadratic.
