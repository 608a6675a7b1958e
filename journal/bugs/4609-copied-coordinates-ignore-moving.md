# 4609: A copy of `x.coords` has the declared coordinates of a moving axis

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

`f(**x.coords)`, `dict(x.coords)` and a function that used `coords` gave a centroid of `ok` 1.5 for 21.5.

## Cause

Python copies a subclass of dict without calling its `__getitem__`, unless it overrides `__iter__`.

## Fix

It overrides that. Pickling notes the axes as taken, and refuses a moving one with the way to pass it in.

## Test

`test_a_moving_axis_follows_through_a_copy_of_the_coordinates_or_refuses_it` in `tests/unit/graph/test_moving_axes.py`.

## Cost

A function that holds all of `x.coords` is refused if one axis moves, even if it reads only another.
