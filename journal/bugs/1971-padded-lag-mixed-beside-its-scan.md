# 1971: A padded lag reaches a function beside its scan

State: fixed. Harm: wrong. Found by the tester of the fixes to partial states. The second fix of [1641](1641-sliced-lag-on-other-ranks.md) caused it for lags of several steps.

## How it showed

A sliced sum of `u - u.lag(3)`, plus `u.lag(3).map_blocks(centred)`, went from 6 ranks to 2. Three values were wrong as `ok`.

## Cause

The search for an analyst's functions behind a lag looked only at what feeds a scan.

## Fix

It looks at the whole analysis. Those steps are then left out, with their `reason`. The tester's case passes. What is left for a lag of one step is part of [2001](2001-blanks-mixed-into-a-block.md).

## Test

`test_no_blank_of_a_lag_is_mixed_into_a_value` in `tests/unit/campaign/test_partial_states.py`.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
