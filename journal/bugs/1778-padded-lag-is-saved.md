# 1778: A lag's blanks are saved as if they were data

State: fixed. Harm: wrong. Found by the third tester of analysts' code. The fix of [1641](1641-sliced-lag-on-other-ranks.md) caused it, so no release has it.

## How it showed

A lag of 7 steps was padded on other ranks, and saved within those steps. An edit then read another row of it: 3.63 for 0.108, as `ok`.

## Cause

Nothing marks a padded lag if the scan's own state is complete.

## Fix

Beside a complete state, lags are padded only if the analysis looks back by one step. The blanks are then gone before any state is saved. [1802](1802-padded-lag-beside-a-partial-state.md) is the same beside a partial one.

## Test

`test_a_long_lag_is_not_padded_since_a_checkpoint_would_save_its_blanks` in `tests/unit/campaign/test_earlier_lags.py`.

## Cost

Longer lags still have bug [1641](1641-sliced-lag-on-other-ranks.md).
