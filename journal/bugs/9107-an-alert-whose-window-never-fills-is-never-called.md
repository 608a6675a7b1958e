# 9107: An alert whose window never fills is never called blind

State: fixed. Harm: untold. Found by the tester of clients and connectors, a model.

## How it showed

An `apply` raised on every fourth step, and an alert read a window of five of its values. None of 60 steps had a value, and only `closed` was sent.

## Cause

A `warmup` began the count of steps without a value anew.

## Fix

That of 8602.

## Test

The table of `test_an_alert_is_blind_after_three_steps_without_a_value` in `tests/unit/client/test_notices.py`.

## Cost

That of 8602.
