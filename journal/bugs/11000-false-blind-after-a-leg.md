# 11000: `--notify` calls a sound alert on a spectrum blind after each redistribution

State: fixed. Harm: untold. Found by the tester of the record, a model.

## How it showed

An alert on `spectrum(x, length=16)` had a value on every eighth step, also through a redistribution. Yet `--notify` sent `blind`, which began the quiet time and so could delay a true notice by ten minutes. It showed in 2 of 2 runs.

## Cause

The fix of [10050](10050-notify-calls-an-alert-on-a-spectrum-blind.md) counted every `warmup` in a new leg as a miss, since a large window fills again there. A small one is carried, and only waits for its next hop.

## Fix

In a new leg a `warmup` counts only once there have been more of them than came before the alert's latest value.

## Test

`test_a_window_with_a_hop_is_blind_in_a_new_leg_only_once_its_value_is_overdue` in `tests/unit/client/test_notices.py`. The tester's script passes.

## Cost

A window that must fill again is told of when its value is overdue, which is up to one hop later. If the leg begins right after the alert's first value, a refill as long as the first warm-up is not told.
