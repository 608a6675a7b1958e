# 6303: A node of xarray's DataTree takes step numbers for times

State: fixed. Harm: wrong. Found by the tester of noise and fresh copies.

## How it showed

A file kept its times in another group than its field. `evaluate` refused the field's group from h5py, netCDF4 and Zarr, but from `xarray.open_datatree` it gave a derivative of 0.25 for 1.

## Cause

The fix of [6013](6013-group-takes-step-numbers-for-times.md) went up to the tree's root, but listed only that node's own arrays.

## Fix

It lists those of every node.

## Test

The `xarray` cases of `test_a_group_takes_no_step_numbers_for_times_that_lie_elsewhere_in_its_file` in `tests/unit/client/test_saved_formats.py`.
