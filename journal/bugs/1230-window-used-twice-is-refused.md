# 1230: A window that two analyses use is refused

State: fixed. Harm: stops. Found by the interfaces tester.

## How it showed

With `w = (x[:, 1:] * x[:, :-1, :1]).window(3)` of float32, `w.mean(1)` worked, and `w.std(1)` after it was refused or failed. It came with the fix of [1007](1007-jobs-need-several-times-the-memory.md), and was in no release.

## Cause

The window of an operand is a copy of the float64 window. After a first analysis that had cached how to cut regions at its own edges, and the copy has other edges.

## Fix

The copy drops that cache.

## Test

`test_a_window_that_carries_its_operands_serves_a_second_analysis` in `tests/unit/graph/test_precision.py`.

## Cost

None.

## What did not work

The first design held.
