# 5146: A counter of floats is taken for the times, beside a variable `time`

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

A netCDF file has the coordinate `step = [0., 1., 2.]`, and `time(step)` in seconds. `replay` and `evaluate` give the times 0, 1, 2 for 0.5, 0.75, 4. language.md says that a coordinate which only counts the steps is passed over (Y1, L11). A counter of integers with a `_FillValue` does the same. The last release was right through h5py, and wrong in `replay` too. It showed in every run, and the control passes.

## Cause

`find_times` takes any coordinate whose decoded type is no integer for the times.

## Fix

A coordinate of whole numbers without a unit of time is a count, whatever its type.

## Test

`test_the_times_are_those_that_the_file_declares` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
