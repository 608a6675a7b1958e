# 1784: A helper's second module overwrites a later setting

State: fixed. Harm: wrong. Found by the third tester of analysts' code. A late part of the fix of [1272](1272-helper-exists-twice.md) caused it, so no release has it.

## How it showed

After `h.use(3); config.GAIN = 5` in `analyses`, the cluster computed with 3, as `ok`. Five more forms lost a key or a class.

## Cause

Changes were passed from the second module back to the copy. Their values do not tell which of the two was changed last.

## Fix

That direction was undone.

## Test

`test_the_last_change_reaches_a_helper_beside_the_recipe` in `tests/cluster/campaign/test_subfolder_helpers.py`.

## Cost

That form of [1272](1272-helper-exists-twice.md) is open again.
