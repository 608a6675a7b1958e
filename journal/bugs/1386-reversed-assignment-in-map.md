# 1386: An assignment inside `map` mirrors the wrong axis

State: fixed. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

Inside `map`, `a[0, ::-1] = a[1]` mirrored the value along the next axis, and the step was `ok`. Of 700 random assignments 24 were wrong, each with an integer before a negative step. 0.5.0 has it too.

## Cause

Dask miscounts the axes after an integer. The fix of [873](873-numpy-calls-inside-map.md) turns integers into slices only beside a list.

## Fix

Integers are also turned into slices beside a negative step.

## Test

`test_an_assignment_to_a_reversed_slice_after_an_integer_is_numpys_inside_map` in `tests/unit/graph/test_indices_and_extremes.py`. Of the 700 random assignments none is wrong now, and 5 are refused, as in 0.5.0.

## Cost

None.

## What did not work

Nothing else was tried.
