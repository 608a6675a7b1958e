# 1773: A table that begins as zeros is taken for a work array

State: fixed. Harm: wrong. Found by the third tester of analysts' code. The fix of [1454](1454-trial-call-still-resets-a-state.md) caused it, so no release has it.

## How it showed

The analyst filled a helper's table of zeros. The cluster computed with zeros, as `ok`, if some function could write to it through an argument: by `a[a > LIMIT] = LIMIT`, or in a branch that never ran.

## Cause

Any such write counted for the whole array.

## Fix

It counts only if every call makes it, and if its indices are spelt out or run through a range. The tester's seven cases pass.

## Test

The cases `capped` and `never_in_place` in `tests/unit/graph/test_memos.py`.

## Cost

More work arrays are sent after a trial call, as [1454](1454-trial-call-still-resets-a-state.md) says.
