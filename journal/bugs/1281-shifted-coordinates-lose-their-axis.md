# 1281: Shifted coordinates lose their axis

State: fixed. Harm: wrong. Found by the developer of the analysis language, from a tester's lead.

## How it showed

On a square grid, `fftshift(x, 1) * fftshift(x.coords["r"])` put the radii along the last axis.

## Cause

`fftshift` returned a plain array, which pairs with the last axis.

## Fix

`fftshift` and `ifftshift` keep the axis' name. The other NumPy functions that drop it were listed by trial, and they join arrays or make a new axis.

## Test

`test_shifted_coordinates_stay_on_their_axis` in `tests/unit/graph/test_mistakes.py`.

## Cost

None.

## What did not work

The first design held.
