# 814: An array inside a NumPy-only callable is read at `submit`

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

A loop refilled one table, and every `partial(np.polyval, table)` had the last turn's values. So had a table that multiplied an
alert's field, or that `map` returned in a dict.

## Cause

Only callables with an analyst's code in them were copied.

## Fix

The fix of [215](215-map-blocks-binds-options-late.md) copies every callable. Arrays among what `map` or `scan` returns are copied
too.

## Test

`test_a_container_keeps_its_contents` and the test after it in `tests/unit/graph/test_freezing.py`.

## Cost

None that was measured.

## What did not work

The first design held.
