# 5153: The time axis' own coordinate is refused if it holds integers

State: fixed. Harm: stops. Found by the tester `connectors`, a model.

## How it showed

A netCDF file's axis `model_time` has the coordinate [0, 60, 120] in seconds. `replay` and `evaluate` refuse it: "['model_time'] could have the steps' times". So they do with an axis `timestep`. language.md says that the times are that axis' coordinate (Y1, L11). The last release took both, so this is new. It showed in every run, and the control passes.

## Cause

`find_times` counts the axis' own coordinate among the `possible` rivals of itself.

## Fix

An axis' own coordinate is no rival of itself.

## Test

`test_the_times_are_those_that_the_file_declares` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
