# 4808: Evaluate misreads netcdf4s times

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`evaluate` on netCDF4's variables takes "days since" as bare numbers, and the steps' numbers for a coordinate such as `ocean_time`: derivatives of 259200 and 64800 for 3 (datasets/time_axes.py:77-78,88).

## Fix

None has landed.

## Test

`tests/known/cases/outside/evaluate_misreads_netcdf4s_times.py`, as an expected failure.
