# 4411: Small blocks pass the memory limit

State: fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed

With 4,096 blocks of 8 x 8 on each of two ranks, a lag of 100 kept workers of 400 MB at 623 MB. The same cells in one block took 315 MB.

## Cause

Each held tile had its own list of parts, at about 400 bytes for each block of 256. The plan prices only the elements.

## Fix

A rank's parts are the same from step to step, so the tiles in a store now share equal lists (`worker/storage/replicas.py`). The case takes 336 MB.
The one list for each rank and contract is still in no plan. It does not grow with lags or backlogs.

## Test

`test_the_steps_of_a_rank_with_many_blocks_share_one_list_of_parts` in `tests/unit/worker/test_replicas.py`. It fails without the fix.

## Cost

A store hashes and compares the parts of each tile that has more than eight. That was not timed.

## What did not work

Pricing each block was rejected on paper. It would have refused a job that need not take the memory.
