# 1283: A function gets a flipped array beside coordinates that are not

State: fixed. Harm: wrong. Found by the developer of the analysis language, from a tester's lead.

## How it showed

`np.flip(x, "z").map(lambda a, z: a - z, x.coords["z"])` paired each value with the mirrored coordinate. So did `apply`, and a DataArray or a profile in that place.

## Cause

The arguments of an analyst's function were compared only if they had one shape, and `x.coords` was not compared at all.

## Fix

Whatever their shapes, two arguments that have an axis' coordinates in different orders are refused. Rolls still pass, as they do in maths.

## Test

`test_a_function_is_not_given_a_flipped_array_beside_a_line_that_is_not` in `tests/unit/graph/test_mistakes.py`.

## Cost

A function that is meant to get both orders needs `labelled(None)` or `np.asarray` on one argument.

## What did not work

Refusing all unequal coordinates across shapes was rejected on paper, since a function may interpolate between two grids.
