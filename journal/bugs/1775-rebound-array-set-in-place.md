# 1775: An array is set in place though the analyst has replaced it

State: fixed. Harm: wrong. Found by the third tester of analysts' code. The fix of [1452](1452-copy-cuts-a-hidden-tie.md) caused it, so no release has it.

## How it showed

A helper had `W = DEFAULT` and took `W.ctypes`. After `h.W = h.W * 2` the worker's `DEFAULT` was doubled too: 140 for 280, as `ok`.

## Cause

The new array had the same layout as the old one.

## Fix

It is set in place only if the same variables of the module share its memory on the worker as in the analyst's process. Both cases pass.

## Test

The case `replaced_beside_its_default` in `tests/unit/graph/test_memos.py`.

## Cost

None that was measured.
