# 1780: An item of a state that was never kept goes on from its first value

State: fixed. Harm: wrong. Found by the tester of the new fixes to analysts' code. It is what the fix of [1649](1649-dict-state-goes-by-position.md) left. 0.5.0 gives another wrong value.

## How it showed

Under `version=1`, a state `{a, b}` of which only `a` was read became `{b, a}`, of which only `b` was read. That gave 163.7 for 923.7, as `ok` and since step 0.

## Cause

Only what is read is kept. The checks of what was kept went by position, and found the first item both times. The values then went by key.

## Fix

After an edit that moves items, every element of every new chunk must have been kept under its key. Otherwise the analysis starts afresh and says why, as both of the tester's cases now do.

## Test

`test_an_item_of_a_state_is_not_taken_for_another` in `tests/unit/campaign/test_partial_states_after_an_edit.py`.

## Cost

A sliced state also starts afresh if its items are reordered at a restart on larger blocks.

## What did not work

Putting the keys into the digest of the kept chunks was rejected on paper. Every partial state of 0.5.0 would then count as cut anew.
