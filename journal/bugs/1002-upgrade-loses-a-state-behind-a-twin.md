# 1002: The upgrade erases a state behind a window or lag of a product

State: fixed. Harm: lost. Found by the tester of the language's fixes.

## How it showed

`time_average((p**2).window(4).max(axis=1))` started afresh from a state of 0.5.0, under an unchanged recipe. So did the average
of the maximum of `derivative(np.gradient(x / 3))`.

## Cause

The fix of [209](209-feeding-arithmetic-stays-float32.md) gives such a field a float64 twin, which has lags of its own. Lags
are numbered by field, so the twin shifted the numbers, and the old state had no slot for it. The search by role then crashed as
in [1001](1001-edit-beside-a-window-erases-the-state.md).

## Fix

A twin has the number and the role of its original, and is carried whenever that would be. A slot goes on from the saved one of
its own precision if there is one, and otherwise from that of the original or another twin.

## Test

The sample `float32-states-2`, which 0.5.0 wrote, in `tests/cluster/campaign/test_saved_states.py`. The edit "a mean for a
maximum" in `test_earlier_lags.py` carries one window in three precisions.

## Cost

For the length of one window after the upgrade, a twin holds the float32 values that 0.5.0 saved.

The float64 maximum of a quotient had twice the bytes, which caused [1127](1127-upgrade-drops-steps-behind-a-lagged-maximum.md).
It is float32 again.

## What did not work

Mending the crash alone would have kept the state, but left the window's steps out of it.
