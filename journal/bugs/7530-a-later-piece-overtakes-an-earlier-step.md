# 7530: A later step's piece overtakes the last piece of an earlier step

State: fixed. Harm: slow. Found by the reviewer of changed tests, a model. It came with the fix of [7230](7230-grants-starve-behind-anothers-queue.md).

## How it showed

In the model of `test_grants.py`, four ranks send 500 kB of one step and four others 500 kB of the next, through 10 MB/s. The earlier step was whole after 300 ms, just before the first later piece at 304 ms.
Now it is whole after 323 ms, and a later piece after 288 ms. Five ranks a step show the same, and three, six, seven or eight do not. In those models the earlier step is at most 31 ms later than before, with pieces of 400 to 600 kB.

## Cause

This comes from reading. A budget is divided among three bodies, so the last piece of a step shares the link with two of the next. The larger budget lets those start earlier.

## Fix

The share of a rank with an earlier step grows with what it brings, and later steps wait for a moment while it does. A rank that is slow by itself is still overtaken, on purpose.

## Test

`test_an_earlier_step_goes_first` in `tests/unit/worker/test_grants.py` passes with 3 to 16 ranks. `test_an_earlier_step_goes_first_on_a_long_path_too` has 50 ms.

## Cost

On a long path TCP starts slowly, so a large share can lie unused in a rank's socket. That [cost a tenth of the bytes](../one-control.md#shares) on one shaped link, and nothing that showed on separate machines.
