# 5152: Times called `t` are refused if their unit is fs

State: fixed. Harm: stops. Found by the tester `connectors`, a model.

## How it showed

An HDF5 file has `t` with the unit `fs`. `replay` and `evaluate` refuse it until `time` is given. language.md says that an array called `t` has the times (Y1, L11). The last release took it, so this is new. It showed in every run, and the control passes.

## Cause

`are_times` demands one of `_UNITS`, which lacks ps, fs, years and every unit of a code's own.

## Fix

`t` counts as times unless its unit is a temperature's or an angle's.

## Test

`test_the_times_are_those_that_the_file_declares` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
