# 1786: A flag arrives without the table that it stands for

State: fixed. Harm: wrong. Found by the third tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [813](813-changed-module-setting-is-ignored.md).

## How it showed

A function did `s = STATE; if not s['ready']: TABLE[:] = ...; s['ready'] = True`. After a trial call the cluster gave 0 for 784, as `ok`.

## Cause

The flag was sent as a setting, and the table stayed behind as a memo.

## Fix

A flag that is set to True under a test of itself stays behind. And if any setting has a name that the functions store under, all memos go along with it, except [constant flags](1789-flag-goes-along-with-the-memos.md), so the workers have what the analyst's process has.

## Test

The cases `flag_with_its_table`, `size_with_its_table` and `flag_by_local_name` in `tests/unit/graph/test_memos.py`.

## Cost

In the second case the memos enter a recipe's definition ([1454](1454-trial-call-still-resets-a-state.md)), and count towards the size of the job.
