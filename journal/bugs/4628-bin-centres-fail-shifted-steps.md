# 4628: Reading a histogram's bin centres fails every shifted step

State: fixed. Harm: promise. Found by the tester `answers`, a model.

## How it showed

After `phase_space.coords["z"]`, every histogram of that species failed on each shifted step.

## Cause

The bins were taken for the window's axis, as in [4606](4606-alert-on-bins-is-shifted.md).

## Fix

The coordinates of a fixed axis are plain numbers that mark nothing. See [Moving windows](../moving-windows.md).

## Test

`test_the_centres_of_bins_are_plain_numbers_that_fail_no_step` in `tests/unit/graph/test_moving_axes.py`.

## Cost

None that a user would notice. It was not timed.
