# 4827: Netcdf with a type of its own is refused

State: open. Harm: promise. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A netCDF-4 file that defines a type, such as xarray's complex numbers, cannot be replayed, even with `--array`: "'Datatype' object has no attribute 'is_scale'" (datasets/files.py:44,54).

## Fix

None has landed.

## Test

`tests/known/cases/outside/netcdf_with_a_type_of_its_own_is_refused.py`, as an expected failure.
