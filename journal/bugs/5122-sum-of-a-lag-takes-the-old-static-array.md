# 5122: A sum of a lag takes the old static array for an operand that is not lagged

State: open. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

`u` was 1 throughout, and a restart put the static `w` as 2 in place of 1. At its first step `u.lag(1) * w` was eight times 2, but `(u.lag(1) * w).sum(axis=1)` was `ok` 8. A scan of `(u * w).sum(axis=1) - (u.lag(1) * w).sum(axis=1)`, which must be 0, stayed at 8 for good (K4, L3). A `redistribute` does the same. It showed in four random campaigns, and the control with the same `w` passes. It is the mirror image of 5001.

## Cause

`_common_lag` in graph/ir/fields.py moves the lag that all changing views share to a reduction's result. It ignores the views that are `is_put_again`, and `lagged(-lag)` cuts their `static_lag` off at 0. So a static operand with a shorter lag, or none, is lagged with the rest.

A fix changes which lags such an analysis carries, so earlier states need care.

## Fix

None has landed.

## Test

`tests/known/cases/operator/sum_of_a_lag_takes_the_old_static_array.py`, as an expected failure.
