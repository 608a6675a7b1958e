# 11003: An alert on a window that fails is told as `warmup`, and a second one not at all

State: fixed. Harm: untold. Found by the tester of the record, a model.

## How it showed

Two alerts on windows began to fail, one after the other. The only notice had the reason `warmup`, and the second alert waited for the end of the quiet time. It showed in 3 of 3 runs.

## Cause

A failed step empties the window, so the results go `failed`, `warmup`, `warmup`. The notice took its reason and its quiet time from the third miss alone.
For the same reason, an alert that began to fail after three skips was never told of.

## Fix

A notice is about the first failure among the misses, if there is one. A first failure after the third miss is told too.

## Test

`test_each_failing_alert_is_told_with_its_error_whatever_its_other_misses_are` in `tests/unit/client/test_notices.py`. The tester's script passes.

## Cost

None.
