# 3523: On the least memory, relieving a slow worker gives up the cover for a loss

State: fixed. Harm: promise. Found by `tests.promises.hanging --carry`, with the seed 710017.

## How it showed

Three workers had the least memory with which their two jobs are accepted. On a busy machine one was taken for slow and lost its ranks, and later another lost half of its share.
The status then said `degraded`, with "cover for a lost worker is gone", for the minute that the check waits. No step was put in that minute.
Two of four runs of that seed failed so, and they were the two that relieved a worker. So did a story of the seed 760019, which relieved one. A further fault in that state was not tried.

## Cause

`Balance._affordable` spent the memory that is reserved for a loss, on purpose, once any worker could not keep up.

## Fix

Only a worker that hangs may spend it, since that is the fault which it is for. A slow worker costs only skips, and the workers' memory comes before those.

## Test

`test_relieving_a_slow_worker_keeps_the_cover_for_a_loss` in `tests/simulated/placement/test_capacity.py`. It fails without the fix.

## Cost

Near the least limit a slow worker keeps more of its ranks, so more steps are skipped.
