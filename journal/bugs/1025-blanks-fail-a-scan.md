# 1025: The blanks of a partial state fail a scan that checks for NaN

State: fixed. Harm: lost. Found by the tester of the campaigns' fixes.

## How it showed

After a restart on other blocks, a sliced scan with `np.asarray_chkfinite` failed every step. It came with the fix of bug 331.

## Cause

That fix filled what a partial state lacks with NaN, and the analyst's function runs on whole chunks.

## Fix

The blanks are zeros again.

## Test

`test_a_partial_state_of_format_1_goes_on_under_other_blocks_unless_a_whole_chunk_is_lacking` in `tests/unit/campaign/test_identity.py` demands zeros.

## Cost

See [bug 331](331-sliced-state-of-format-1.md).

## What did not work

NaN for states of format 1 alone would fail the same scans there, with an unchanged recipe. Zeros harm only a recipe that was edited against the upgrade step.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
