# 4828: Netcdf group with its own times is refused

State: open. Harm: promise. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A netCDF-4 file with a group that has its own axis `time` is refused whole, even with `--array`: "not aligned with its parents" (datasets/files.py:95).

## Fix

None has landed.

## Test

`tests/known/cases/outside/netcdf_group_with_its_own_times_is_refused.py`, as an expected failure.
