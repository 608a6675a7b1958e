# 1802: An edit reads the blanks of a lag beside a partial state

State: fixed. Harm: wrong. Found by the developer of partial states, who read the fix of [1778](1778-padded-lag-is-saved.md).

## How it showed

`total(d)[:, 1]`, where `d` has a lag of 7 steps, went from 6 ranks to 2 and was saved five steps later. An edit added `d[:, 9]`, which gave 3.63 for 0.108 on two steps, as `ok`.

## Cause

Beside a partial state, a lag of any length is padded. That state is marked, and then serves only the same reach. But the reach told only what is needed of the scans, and `d[:, 9]` needs nothing of them.
There was also no mark if the state's own chunks stayed the same.

## Fix

If lags feed a scan and may keep blanks for over a step, the reach also has the operands without state, and the later lags and windows. The lags have a mark of their own, as in 1778.
The case no longer gives a value from blanks, and a threshold can still be changed.

## Test

`test_an_edit_reads_no_new_part_of_a_long_lag_that_was_padded` in `tests/unit/campaign/test_partial_states_after_an_edit.py`.

## Cost

Such an edit leaves out steps if it comes before the blanks are gone.

## What did not work

Never padding a long lag was rejected on paper. An unchanged `time_average(derivative(u, order=2))[:, 1]` would lose steps at a restart on larger blocks.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
