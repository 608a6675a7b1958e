# 4805: Times called t are passed over

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If xarray saved the times as a coordinate `t` along an axis `step`, the steps' numbers silently replace them: a derivative of 0.0029 for 3. Only a coordinate called `time` is looked at, and `t` only among data variables (datasets/time_axes.py:79, datasets/files.py:96).

## Fix

None has landed.

## Test

`tests/known/cases/outside/times_called_t_are_passed_over.py`, as an expected failure.
