# 981: The scheduler misses that a worker cannot load a job

State: fixed. Harm: stops. Found by the simulator, in 160 runs with unfit joiners and one fault each.

## How it showed

A worker without a module was serving when the scheduler was replaced, or another worker paused. It went on serving, and the job never gave another result. Eleven of the runs did not end, and three of the four that were examined showed this.

## Cause

A worker says `Unfit` once in each epoch. It said so just after the seal, when the scheduler ignores that, and so not again in the epoch that followed.

## Fix

It says so only while an epoch runs. All 160 runs then passed, together with the common term of [980](980-unfit-worker-never-tried-again.md).

## Test

`test_a_worker_that_is_unfit_as_the_scheduler_is_replaced_tells_the_next` in `tests/simulated/recovery/test_benching.py`.

## Cost

None.

## What did not work

Nothing else was tried.
