# 1777: Two scans that are alike take up each other's parts

State: fixed. Harm: wrong. Found by the third tester of analysts' code. 0.5.0 has it too, and the fix of [1651](1651-halo-of-a-partial-state.md) brought it back.

## How it showed

`lo = time_average(u)[:, 1]` and `hi = time_average(u)[:, 22]` changed lines. `hi + 10 * lo` was then 1.82 for 16.49, as `ok`.

## Cause

The two calls have one digest, so the analysis counted as unchanged. But states go by the order of the calls, and each scan got the other's part, and zeros for its own.

## Fix

The reach of such an analysis has the order in which it uses its scans, and must be equal for a partial state to serve. A state of 0.5.0 lacks that. [1801](1801-twin-scans-swapped-in-one-use.md) has the rest.

## Test

`test_two_scans_that_are_alike_never_take_up_each_others_parts` in `tests/unit/campaign/test_identity.py`.

## Cost

Any edit started such a state afresh on other chunks, which was bug [1862](1862-threshold-resets-equal-scans.md).
