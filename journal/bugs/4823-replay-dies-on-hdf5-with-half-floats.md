# 4823: Replay dies on hdf5 with half floats

State: fixed. Harm: stops. Found by the tester `outside`, a model.

## How it showed

`replay` died of SIGSEGV on an HDF5 file with dimension scales and a float16 array.

## Cause

Any file with a scale went to the netCDF library, which does not know that type.

## Fix

Only a file that netCDF has marked as its own goes there.

## Test

`test_what_else_a_file_holds_spoils_nothing` in `tests/cluster/cli/test_replay.py`.

## Cost

None beyond that of [the design](../one-reader.md).
