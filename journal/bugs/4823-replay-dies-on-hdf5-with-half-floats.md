# 4823: Replay dies on hdf5 with half floats

State: open. Harm: stops. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`replay` dies of SIGSEGV or SIGABRT, with no word, on an HDF5 file with dimension scales and a float16 array. It hands any such file to the netCDF library (datasets/files.py:45-48).

## Fix

None has landed.

## Test

`tests/known/cases/outside/replay_dies_on_hdf5_with_half_floats.py`, as an expected failure.
