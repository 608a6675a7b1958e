# 4814: Short time steps are rounded

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Times in "seconds since" a date are rounded to whole nanoseconds, or microseconds for early dates. With steps of 2.5 us a derivative is 2.5 and 3.75 for 3, as `ok` (datasets/files.py:48, datasets/time_axes.py:94-99).

## Fix

None has landed.

## Test

`tests/known/cases/outside/short_time_steps_are_rounded.py`, as an expected failure.
