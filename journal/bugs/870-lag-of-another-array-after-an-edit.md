# 870: After an edit, a lag holds another array's value

State: fixed. Harm: wrong. Found by the developer of the language, a model.

## How it showed

It was found by reading, and shown in a unit test only. `time_average(a * b) - a.lag(1)` is changed to `time_average(a * b) -
b.lag(1)`. The first result subtracts the earlier `a`.

## Cause

Saved lags were known by their number, shape and type. If every lagged field also lay behind a scan, the scan's definition was
taken to define the lags too.

## Fix

Numbers serve only for the very same analysis. Otherwise lags are matched by their roles: see
[306](306-edit-drops-a-step-from-a-state.md).

## Test

The edit "another lag after" in `tests/unit/campaign/test_earlier_lags.py`.

## Cost

None that was measured.

## What did not work

The first design held.
