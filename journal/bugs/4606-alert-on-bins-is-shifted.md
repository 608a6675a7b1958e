# 4606: An alert adds the window's shift to a histogram's bins

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

An alert on a phase space placed a bunch at z = 42.5 for 22.5.

## Cause

A shift was added to any axis of its name.

## Fix

An axis carries whether it is fixed. See [Moving windows](../moving-windows.md).

## Test

`test_an_alert_adds_the_shift_to_a_grid_and_not_to_bins` in `tests/unit/graph/test_moving_axes.py`.

## Cost

Labels have one more field.
