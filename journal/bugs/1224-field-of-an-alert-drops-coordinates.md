# 1224: Maths with a field of an alert drops the coordinates

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

In `x / alert(x)["peak"] * weights`, a DataArray that was listed from the edge inwards was mirrored. A flipped array was not refused there either.

## Cause

Such a value kept only the names of its axes.

## Fix

It keeps their whole labels, and later operands are looked up and compared as elsewhere (`alignment.beside_picked`).

## Test

`test_coordinates_count_after_maths_with_a_field_of_an_alert` in `tests/unit/graph/test_mistakes.py`.

## Cost

None.

## What did not work

The first design held.
