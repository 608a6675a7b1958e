# 4603: A sparse product overflows on two ranks and not on one

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

`matrix @ (n * n)` was 1.9e39 on one rank, and `ok` infinity on two.

## Cause

Where the nodes are joined on one worker, the join did not say that it passes its elements on.

## Fix

It says so now, and gets a float64 twin like any other such field.

## Test

`test_the_sums_of_a_mesh_see_the_true_values` in `tests/unit/graph/test_precision.py`.

## Cost

The nodes of a product are joined in float64, which is twice the bytes between workers.
