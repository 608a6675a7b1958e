# 1778: A lag's blanks are saved as if they were data

State: fixed. Harm: wrong. Found by the third tester of analysts' code. The fix of [1641](1641-sliced-lag-on-other-ranks.md) caused it, so no release has it.

## How it showed

A lag of 7 steps was padded on other ranks, and saved within those steps. An edit then read another row of it: 3.63 for 0.108, as `ok`.

## Cause

Nothing marks a padded lag if the scan's own state is complete.

## Fix

A state counts down the steps until its lags' blanks are gone. If it is saved before then, an edit that needs more of the lags does not get them, and its first `reason` says that steps are left out.

## Test

`test_an_edit_takes_up_a_padded_lag_only_once_its_blanks_are_gone` in `tests/unit/campaign/test_partial_states.py`.

## Cost

See [1641](1641-sliced-lag-on-other-ranks.md).

## What did not work

At first only lags of one step were padded beside a complete state, which left longer ones with bug 1641.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
