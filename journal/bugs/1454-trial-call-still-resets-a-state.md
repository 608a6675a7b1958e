# 1454: A trial call at a recipe's top can still reset its state

State: partly fixed. Harm: lost. Found by the second tester of analysts' code. 0.5.0 does not have this bug, which came with the fix of [813](813-changed-module-setting-is-ignored.md).

## How it showed

A recipe tried a helper's function once. The state that 0.5.0 had saved started afresh, if the function wrote its work array through a view, or by `fill(WORK, x)`.
With a setting on an object that adds up its own running time, the state started afresh in the next batch job of one release too.

## Cause

The work array counts as a setting, as in [1369](1369-work-array-resets-a-state.md), and settings are part of a definition. An object with one setting counts whole, with all that its methods keep in it.

## Fix

An array that the function writes through a view is no longer a setting. The other two forms remain.

## Test

`test_a_work_array_that_is_filled_through_an_argument_is_no_setting` in `tests/unit/graph/test_ties.py` is expected to fail.
