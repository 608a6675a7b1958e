# 811: Beside a field of an alert, named axes pair by position

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

On a square grid, `np.where(alert(x, ...)["fired"], x, x.mean("z"))` laid the profile along z, as `ok`.

## Cause

Maths on a field of a Python object has a shape that only the workers know, and took a path that aligned nothing.

## Fix

The other operands are aligned with each other first. The result cannot be rearranged, so it remembers their names, and later maths that would pair two different ones is refused.

## Test

`test_named_axes_pair_by_name_beside_a_field_of_an_alert` in `tests/unit/graph/test_mistakes.py`.

## Cost

None.

## What did not work

The first draft refused any second labelled array after such maths. That would have broken `x * fired + x`, which was right. Making an alert's fields ordinary arrays would change the shapes of saved states.
