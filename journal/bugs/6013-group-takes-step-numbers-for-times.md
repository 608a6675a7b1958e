# 6013: `evaluate` on a file's group takes step numbers for times

State: fixed. Harm: wrong. Found by a model.

## How it showed

GX keeps its times in `Grids` and its fields in `Diagnostics`. Given the second group, `evaluate` gave a growth rate of 1.926 for 0.025, with the status `ok`.

## Cause

Only the given group was searched for a series that could be the times.

## Fix

Before the steps' numbers serve, the whole file is searched. What is found outside the group is named in a refusal. It is not taken, since another group may hold another run.

## Test

`test_a_group_takes_no_step_numbers_for_times_that_lie_elsewhere_in_its_file` in `tests/unit/client/test_saved_formats.py`, for h5py, netCDF4 and Zarr.

## Cost

A Dataset that xarray has opened with `group=` has no link to its file, so it counts as a file of its own.
