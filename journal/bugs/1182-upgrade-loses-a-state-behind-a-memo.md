# 1182: An upgrade resets a state whose helper has a filled memo

State: fixed. Harm: lost. Found by the second tester of upgrades.

## How it showed

A helper in a folder without `__init__.py` built a table on first use, and the top of the recipe asked for that table's length. 0.5.0 saved a `time_average` of the helper's function. With nothing edited, the next batch job started afresh, "since its definition has changed". Without the use at the top, it went on. It came with the fix of [bug 1128](1128-subfolder-helper-forgets-its-settings.md).

## Cause

0.5.0 imported such a helper afresh, and digested its empty memo. With that fix the helper travelled as a copy, whose memo was filled. The digest that stands for 0.5.0's was made from that copy too.

## Fix

The fix of bug 1128 is undone, so such a helper goes as text again.

## Test

`test_a_state_goes_on_when_the_recipe_has_filled_the_helpers_memo` in `tests/cluster/campaign/test_subfolder_helpers.py`. In place of 0.5.0, its first batch job leaves the memo empty.

## Cost

Bug 1128 is open again.

## What did not work

Nothing was tried in vain.
