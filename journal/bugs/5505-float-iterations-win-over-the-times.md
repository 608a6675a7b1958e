# 5505: Iterations that are stored as floats win over a variable that is marked as the time

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

A file's axis `t` has the iterations 0.0, 100.0 and 200.0. Its variable `time` has the unit `s` and `standard_name = "time"`. `evaluate` took the iterations, and a derivative was 0.01 for 1e6 (L11, Y2). It is the same for the axes `frame`, `it`, `nt` and `snapshot`, beside such a variable called `simulation_time`. With integer iterations it is right. This is a relative of 5146 and 5232. The last release is wrong too.
It showed on every try, of two or more, and the control passes.

## Cause

Since the fix of 5237, whole floats are a count only if they rise by 1 or the axis has one of three names. `_rivals_of` then drops a rival that the CF conventions mark, and does not refuse the file.

## Fix

A variable that the CF conventions declare to be the time wins over whole numbers without a unit.

## Test

`test_declared_times_win_over_iterations_that_are_stored_as_floats` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
