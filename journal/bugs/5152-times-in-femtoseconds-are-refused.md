# 5152: Times called `t` are refused if their unit is fs

State: open. Harm: stops. Found by the tester `connectors`, a model.

## How it showed

An HDF5 file has `t` with the unit `fs`. `replay` and `evaluate` refuse it until `time` is given. language.md says that an array called `t` has the times (Y1, L11). The last release took it, so this is new. It showed in every run, and the control passes.

## Cause

`are_times` demands one of `_UNITS`, which lacks ps, fs, years and every unit of a code's own.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/times_in_femtoseconds_are_refused.py`, as an expected failure.
