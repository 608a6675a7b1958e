# 4817: Unwritten unsigned record is data

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

A record of uint16 that a killed model never wrote had a mean of 65535.

## Cause

The fix of 2482 knew the default fill values of signed types only.

## Fix

All types have theirs. A plain integer cannot be NaN, so a step that holds one is refused.

## Test

`test_integers_that_were_never_written_are_refused` in `tests/unit/client/test_saved_formats.py`.

## Cost

A camera's saturated 65535 in a variable that declares no fill value is refused too. netCDF4 masks it.
