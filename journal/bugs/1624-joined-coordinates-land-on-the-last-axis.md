# 1624: Joined coordinates land on the last axis

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

On a square grid, `x * np.concatenate([[0], np.diff(r)])` weighted the last axis, where `r = x.coords["r"]`. So did `hstack` and `searchsorted`.

## Cause

Only listed functions kept the axis.

## Fix

Any other NumPy function keeps it too, if its result is as long as its operand, or if it joins arrays.

The tester's `np.take(table, indices)`, `matrix @ r` and sum over `r[:, None]` still give plain arrays. NumPy never shows the first to Tailrace, and the rows of a plain matrix could be any axis. They belong to [1223](1223-profile-of-coordinates-on-the-last-axis.md).

## Test

`test_other_numpy_functions_of_coordinates_lie_along_their_axis` in `tests/unit/graph/test_mistakes.py`.

## Cost

None that was measured.

## What did not work

We expected the rule to cover `np.take` too. NumPy dispatches that on its first argument alone.
