# 5382: An openPMD axis of over 65,536 points kills the simulation

State: fixed. Harm: stops. Found by a fixer, a model, from a lead of an earlier one.

## How it showed

Two ranks wrote a mesh of 80,000 cells through the engine. Both died at the first output, of an error that told them to leave the axis out of `coords`. Such a program has no way to do that.

## Cause

The engine declared coordinates for every axis, and a `Block` refuses those of so long an axis. `replay` already left them out.

## Fix

The engine leaves them out too. The axis keeps its name, and may still be a moving window.

## Test

`test_an_axis_that_is_too_long_for_coordinates_goes_without_them` in `tests/cluster/engine/test_engine_restarts.py`.

## Cost

The analyst must work that axis' coordinates out.
