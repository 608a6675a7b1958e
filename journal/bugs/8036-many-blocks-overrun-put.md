# 8036: Many blocks overrun the bound on `put`

State: fixed. Harm: promise. Found by the tester of memory, a model.

## How it showed

Three arrays of 8,192 blocks with an alert each were admitted. 16 of 20 puts took over 0.2 s of CPU time.

## Cause

The scheduler allowed 5 µs for each box, and nothing for checking a declared block or for starting a summary. Together those took 8 to 18 µs.

## Fix

Each further block of an array counts as a box, whether or not a job reads it, and each summary counts as two. They must fit in `put_timeout` together with the other boxes. On a shared machine a block's check took 1.4 to 2.3 µs, a box's copy 1.5 to 2.5, and a summary 4.2 to 4.8.

## Test

`test_declared_blocks_count_against_put_timeout_together_with_the_boxes` in `tests/unit/scheduler/test_budget.py`.

## Cost

Such jobs are refused, with the `put_timeout` that they need. By default a rank may have about 13,000 blocks under alerts, or 20,000 that are read whole. Bytes and boxes still each get the whole timeout, and so do the first put's static arrays.
