# 222: `np.broadcast_to` followed by arithmetic fails every step

State: fixed. Harm: stops. Found by the answers tester.

## How it showed

`phi - 0.5 * np.broadcast_to(zonal, phi.shape)` was accepted, and each step failed.

## Cause

The function behind `broadcast_to` returned its operand as it was, while the next operation wrote its result over a temporary
array of that smaller shape.

## Fix

Any elementwise function that is not a ufunc has its result broadcast to its operands' shape. That covers an analyst's function
that ignores an operand too.

## Test

`test_arithmetic_may_follow_a_function_that_leaves_its_result_unbroadcast` in `tests/unit/graph/test_precision.py`.

## Cost

None that was measured.

## What did not work

The first design held.
