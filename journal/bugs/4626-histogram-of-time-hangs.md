# 4626: A histogram of the time never publishes

State: fixed. Harm: stops. Found by the tester `answers`, a model.

## How it showed

`np.histogram(x.time, bins, range)` was accepted, and had no result.

## Cause

A statistic's first task is pinned beside its first samples. A constant or the time is known everywhere, and a task that is pinned there runs nowhere.

## Fix

Such samples give the task no place, so it follows its other inputs or its user.

## Test

`test_a_histogram_of_the_time_or_by_constant_labels_has_a_place_to_run` in `tests/unit/graph/test_meshes.py`.

## Cost

None that a user would notice. It was not timed.
