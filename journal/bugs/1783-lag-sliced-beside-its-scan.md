# 1783: A restart drops a step if a scan's lag is also sliced elsewhere

State: fixed. Harm: lost. Found by the tester of the new fixes to analysts' code. It is a form of [1641](1641-sliced-lag-on-other-ranks.md), and 0.5.0 has it too.

## How it showed

`total((u / u.lag(1)).map(np.abs)[:, 1, 0]) + u.lag(1)[:, 9, 0]` went from 6 ranks to 2, unchanged. A step was left out of the sum, and the `reason` said so.

## Cause

The two old chunks became one. A chunk that feeds a scan was filled only from old ones that did, so row 9 was lacking, and then no lag goes on.

## Fix

An unchanged analysis that looks back by one step takes all the old chunks. Each is full in any saved state. The tester's case with `lag(1)` now gives the values of one continuous run.

Longer lags are merged too, each for as many steps as it holds. A lag that an edit has just added holds fewer than it should, so the state counts down until it is full, and until then the rule does not apply.
[1641](1641-sliced-lag-on-other-ranks.md) lists that.

## Test

`test_a_scan_misses_no_step_on_larger_blocks_beside_another_slice_of_its_lag` in `tests/unit/campaign/test_partial_states_after_an_edit.py`.

## Cost

See 1641.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
