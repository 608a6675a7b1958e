# 1457: A setting is ignored if it lies in one table with a work array

State: fixed. Harm: wrong. Found by the second tester of analysts' code. 0.5.0 has it too, as part of [813](813-changed-module-setting-is-ignored.md). The fix of [1452](1452-copy-cuts-a-hidden-tie.md) brought it back.

## How it showed

A helper had `GAIN = TABLE[0]` and `WORK = TABLE[1]`, and its function wrote only `WORK`. After `helper.GAIN[:] = 2` the cluster gave 140, 280, 420 as `ok` for 280, 560, 840.

## Cause

`settings_of` takes every view of a work array's base for scratch, even if the two do not overlap.

## Fix

Only an array that has an element in common with a work array is scratch. The case passes.

## Test

`test_a_setting_arrives_though_it_lies_in_one_table_with_a_work_array` in `tests/unit/graph/test_ties.py` failed before the fix.

## Cost

None that was measured.
