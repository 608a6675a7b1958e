# 872: Coordinates pair by position with a flipped array, or with each other

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

`np.flip(x, 'r') - x.coords['r']` paired each element with the mirrored radius, and two shuffled `isel` lists passed for a
stencil. On a square grid `x * (r * z)` used the diagonal, and `np.round(r, 1)` landed on the last axis.

## Cause

The array in `x.coords` knew its axis' name but not its places. Where two names met, or a function was not on a short list, it
silently lost the name.

## Fix

It now remembers its places, and must fit the other array as a slice of the simulation's would. Two lists with the same
coordinates in another order are refused, unless one is a rotation of the whole axis. Coordinates of two axes refuse to pair
element by element, and more functions keep the name.

## Test

Two tests in `tests/unit/graph/test_mistakes.py`. An older test asserted that `r + theta` gives a nameless array.

## Cost

None that was measured.

## What did not work

Looking the values up by coordinate, as for a DataArray, was rejected on paper. It would refuse `x[:, 1:] * r[:-1]`, and silently
undo a deliberate `r[::-1]`.
