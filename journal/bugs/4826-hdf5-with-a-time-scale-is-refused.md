# 4826: Hdf5 with a time scale is refused

State: fixed. Harm: promise. Found by the tester `outside`, a model.

## How it showed

An HDF5 file with a scale on its first axis only was refused with an AttributeError.

## Cause

The netCDF library needs a scale on every axis or on none.

## Fix

Plain HDF5 stays with h5py.

## Test

`test_what_else_a_file_holds_spoils_nothing` in `tests/cluster/cli/test_replay.py`.

## Cost

None beyond that of [the design](../one-reader.md).
