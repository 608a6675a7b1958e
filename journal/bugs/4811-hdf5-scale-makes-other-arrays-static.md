# 4811: Hdf5 scale makes other arrays static

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

One dimension scale in an HDF5 file made the arrays without one static, so each result had their whole history.

## Cause

Any file with a scale went to the netCDF library, which makes up names for other axes. An array whose named axes lack time is static.

## Fix

Plain HDF5 stays with h5py, and a made-up name counts as none. An array is static only if all its axes have names.

## Test

`test_a_dimension_scale_gives_the_times_and_makes_no_other_array_static` in `tests/unit/client/test_saved_formats.py`.

## Cost

None beyond that of [the design](../one-reader.md).
