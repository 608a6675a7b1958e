# 619: An infinite timeout raises `OverflowError`

State: fixed. Harm: promise. Found by the operator's tester.

## How it showed

`math.inf` as the timeout of `wait_for_analysis`, `close` or a receipt's `wait` raised. `close` had already begun by then.

## Cause

Only the C wrapper turned a huge timeout into none.

## Fix

One function does so for all callers, and refuses NaN before anything has changed.

## Test

`tests/unit/bridge/test_closing.py`.

## Cost

None.
