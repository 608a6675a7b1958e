# 331: A sliced state of 0.4.0 starts afresh on other ranks

State: fixed. Harm: lost. Found by the operator's tester.

## How it showed

`time_average(u)[:, 0]`, unchanged, lost its state of 0.4.0 if the first restart had other blocks. 0.4.0 itself went on.

## Cause

A partial state serves only an analysis that needs no more of it, and format 1 does not say which analysis it served.

## Fix

It is taken up, as format 1 is in general. If a new chunk shares nothing with the old ones, the analysis starts afresh and says why. What a partial state of floats lacks is now NaN and not 0, so a slice that was widened at that restart gives no false number.

## Test

`test_a_partial_state_of_format_1_goes_on_under_other_blocks_and_never_gives_numbers_that_it_lacked` in `tests/unit/campaign/test_identity.py`.

## Cost

A state of integers has no NaN. So the upgrade step of 0.5.0 still holds: leave a recipe unchanged for its first restart.

## What did not work

Taking it up with no other check would bring back the fault of 0.4.0, where a widened slice averaged in zeros.
