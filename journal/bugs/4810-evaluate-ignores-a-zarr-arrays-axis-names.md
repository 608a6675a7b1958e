# 4810: Evaluate ignores a zarr arrays axis names

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`evaluate` ignores a Zarr array's `dimension_names`, and takes x of (x, time) for time: [3, 3, 3, 3, 3] for [1, 2, 6] (datasets/time_axes.py:24).

## Fix

None has landed.

## Test

`tests/known/cases/outside/evaluate_ignores_a_zarr_arrays_axis_names.py`, as an expected failure.
