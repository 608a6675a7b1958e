# 8019: A fresh copy of a function takes two steps in the wrong order

State: fixed. Harm: wrong. Found by the tester of noise and fresh copies, a model.

## How it showed

After a worker's death, a tally inside a function of `apply` read 2 and then 1. The `reason` did say that the copy was fresh.

## Cause

An executor runs any task whose inputs are there. After a fault, those of a later step can come first.

## Fix

The task of an `apply` waits while an earlier step that has begun has yet to make the same call. A step that fails or is given up lets the later ones go. `concurrent=` is as before. So are `map_blocks` and `map`, whose calls have no order among blocks and workers either.

## Test

`test_the_function_of_apply_gets_the_steps_in_their_order` in `tests/unit/executor/test_runner.py`. The order of arrival was not reproduced on real processes.

## Cost

A call may start later, and its joined input is held meanwhile. Its result had to wait for the earlier step in any case. This was not timed.
