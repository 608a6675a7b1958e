# 331: A sliced state of 0.4.0 starts afresh on other ranks

State: fixed. Harm: lost. Found by the operator's tester.

## How it showed

`time_average(u)[:, 0]`, unchanged, lost its state of 0.4.0 if the first restart had other blocks. 0.4.0 itself went on.

## Cause

A partial state serves only an analysis that needs no more of it, and format 1 does not say which analysis it served.

## Fix

It is taken up, as format 1 is in general. If a new chunk shares nothing with the old ones, the analysis starts afresh and says why.

## Test

`test_a_partial_state_of_format_1_goes_on_under_other_blocks_unless_a_whole_chunk_is_lacking` in `tests/unit/campaign/test_identity.py`.

## Cost

A slice that is widened at that very restart, on other blocks, may read zeros, as in 0.4.0. So the upgrade step of 0.5.0 matters: leave a recipe unchanged for its first restart.

## What did not work

Taking it up with no other check would bring back the fault of 0.4.0, where a widened slice averaged in zeros. Filling the blanks with NaN closed the rest of that gap, but was undone for [bug 1025](1025-blanks-fail-a-scan.md).

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
