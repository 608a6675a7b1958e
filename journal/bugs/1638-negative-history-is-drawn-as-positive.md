# 1638: A curve's history still draws negative values as positive

State: fixed. Harm: wrong. Found by the third tester of the clients, in the fix of 1634.

## How it showed

The picture of a curve's history kept the logarithmic scale that it had chosen for itself.

## Cause

[1634](1634-negative-curve-is-drawn-as-positive.md) changed only the drawer of curves. We had misread the code, and thought that no picture chooses that scale.

## Fix

The same rule, in the drawer of pictures.

## Test

The first in `tests/cluster/dashboard/test_dashboard_pictures.py`.

## Cost

None that was measured.

## What did not work

The first design held.
