# 1001: An edit erases a state that stands beside a window

State: fixed. Harm: lost. Found by the tester of the language's fixes.

## How it showed

`abs(profile.window(4).mean(axis=1) - time_average(profile)) > level` started afresh when only `level` changed, with a
`ValueError` about an inhomogeneous shape. With `replace=True` the reason was a false one: that no copy was left. Version 0.5.0
kept the state.

## Cause

The fix of [306](306-edit-drops-a-step-from-a-state.md) groups the old lags by role. All that feed no scan have the same role, so
a window's values and its gate fell into one group, and their boxes have different numbers of axes.

## Fix

Chunks are grouped by name and by their number of axes (`campaign/overlaps.py`).

## Test

The edit "a level beside a window" in `tests/unit/campaign/test_earlier_lags.py`. The test of lags in `test_identity.py` asserted
a flag that the fix of 306 had made nearly constant. It now says which lags go on.

## Cost

None.

## What did not work

The first design held. Alone, it would have exposed windows of arrays to [1010](1010-windows-never-meet-after-an-edit.md).
