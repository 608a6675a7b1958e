# 4805: Times called t are passed over

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

Times that xarray had saved as a coordinate `t` along an axis `step` were replaced by the steps' numbers: a derivative of 0.0029 for 3.

## Cause

Coordinates and data variables were searched by two rules, and only the second knew the name `t`.

## Fix

One rule judges both: see [one reader](../one-reader.md).

## Test

`test_the_times_are_those_that_the_file_declares` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
