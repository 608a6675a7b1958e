# 4627: `bincount` by constant labels never publishes

State: fixed. Harm: promise. Found by the tester `answers`, a model.

## How it showed

`np.bincount(np.digitize(x.coords["r"], edges), weights=profile)` made the compiler raise, or later had no result.

## Cause

A statistic's first task is pinned beside its first samples. A constant or the time is known everywhere, and a task that is pinned there runs nowhere.

## Fix

Such samples give the task no place, so it follows its other inputs or its user.

## Test

`test_a_histogram_of_the_time_or_by_constant_labels_has_a_place_to_run` in `tests/unit/graph/test_meshes.py`.

## Cost

None that a user would notice. It was not timed.
