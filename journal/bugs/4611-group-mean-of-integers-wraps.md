# 4611: A group's mean of large integers wraps

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

Eight values of 1.7e18 had the mean -6.06e17.

## Cause

The mean divided a sum in int64. So did its weights.

## Fix

Only `sum` and `count` add up in integers.

## Test

`test_large_integers_neither_wrap_in_a_mean_nor_are_rounded_in_an_extreme` in `tests/unit/graph/test_groups.py`.

## Cost

None that a user would notice. It was not timed.
