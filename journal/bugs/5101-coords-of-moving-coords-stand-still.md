# 5101: The coordinates of maths on a moving axis stand still

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

With `moving="z"` and a taper that was computed from `ez.coords["z"]`, a centroid by `taper.coords["z"]` was `ok` 1.5 for 21.5 (X5). `x.coords.pop("z")`, `popitem` and `setdefault` give the declared numbers too. These are relatives of 4609. It showed in every run, and the control passes.

## Cause

An axis counts as moving only if a `Source` lies behind the array, and moving coordinates have none (`_as_numbers` in `graph/api/labelled.py`). The three methods of `dict` do not go through `__getitem__`.

## Fix

An axis also moves if its shift lies behind the array. The three methods go through `__getitem__`.

## Test

`test_coordinates_move_however_they_are_asked_for` in `tests/unit/graph/test_moving_axes.py`.

## Cost

None.
