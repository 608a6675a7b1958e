# 5122: A sum of a lag takes the old static array for an operand that is not lagged

State: fixed. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

`u` was 1 throughout, and a restart put the static `w` as 2 in place of 1. At its first step `u.lag(1) * w` was eight times 2, but `(u.lag(1) * w).sum(axis=1)` was `ok` 8. A scan of `(u * w).sum(axis=1) - (u.lag(1) * w).sum(axis=1)`, which must be 0, stayed at 8 for good (K4, L3). A `redistribute` does the same. It showed in four random campaigns, and the control with the same `w` passes. It is the mirror image of 5001.

## Cause

`_common_lag` in graph/ir/fields.py moves the lag that all changing views share to a reduction's result. It ignores the views that are `is_put_again`, and `lagged(-lag)` cuts their `static_lag` off at 0. So a static operand with a shorter lag, or none, is lagged with the rest.

A fix changes which lags such an analysis carries, so earlier states need care.

## Fix

A reduction now takes over only as much of a lag as its static operands have too.

Such an analysis carries other pasts than before, and a past is known by its number among them. An earlier state's sum could so have passed for another sum of the same type.
So the numbers of these analyses have a letter. The pasts of the simulation's own arrays still go on, since those are known by name. If the scans need others, they fill up again, and the state names that gap.

## Test

`test_a_reduction_does_not_lag_a_static_operand_with_the_changing_ones` in `tests/unit/campaign/test_changed_static_arrays.py`. The test after it fails without the letter.

## Cost

`(u.lag(k) * w).sum(axis=1)` keeps `k` steps of `u` in place of `k` numbers. If that is over 1 MiB and feeds no scan, it warms up again at each restart. `(u * w).sum(axis=1).lag(k)`, which the manual advises, costs what it did.

## What did not work

Keeping the small lag, and warming up only if `w` has changed, was rejected on paper. It leaves out steps that can be had, and the gates of a scan would depend on data.
