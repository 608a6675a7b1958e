# 1961: A replaced array overwrites its original if the helper calls C

State: fixed. Harm: wrong. Found by the tester of the fixes to digests. The second fix of [1452](1452-copy-cuts-a-hidden-tie.md) caused it. 0.5.0 ignores such a setting altogether.

## How it showed

A helper used `ctypes` and had `W = P["a"]`. The recipe set `h.W = 3 * h.P["a"]`. On the workers `P["a"]` changed too, which gave 33 for 31, as `ok`.

## Cause

Beside compiled code, every changed array was set in place, in case a library had kept its address. Values alone do not show whether the analyst filled an array or replaced it.

## Fix

That fix was undone. The tester's four forms pass.

## Test

`test_an_array_that_is_replaced_beside_compiled_code_leaves_its_original_alone` in `tests/unit/graph/test_ties.py`. Both cases failed with that fix.

## Cost

1452 is as it was before.

## What did not work

Setting only arrays of zeros in place mended three of the four forms, and left [2104](2104-work-array-that-is-a-default.md).
