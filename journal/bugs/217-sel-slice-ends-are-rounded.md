# 217: The ends of a `sel` slice are rounded to float32

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

On the float64 axis 0.0, 0.1, ... 1.2, both `slice(None, 1 - 1e-9)` and `slice(1 + 1e-9, None)` included 1.0.

## Cause

Labels do not keep their declared type. An axis whose coordinates all survive float32 was taken for float32, which short decimals
do, and ends were rounded as xarray rounds them on such an axis.

## Fix

An end is rounded only if it is a float32 number itself, or some coordinate has the many digits of a rounded float32. On a float32
axis of short decimals, ends are now compared exactly, as the manual says, where xarray would round them.

## Test

`test_the_ends_of_a_slice_are_compared_exactly` in `tests/unit/graph/test_mistakes.py`.

## Cost

None that was measured.

## What did not work

Rounding only float32 ends lost the point at pi of a float32 `linspace`, which an older test checks against xarray.
