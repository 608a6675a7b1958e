# 4826: Hdf5 with a time scale is refused

State: open. Harm: promise. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An HDF5 file whose time is a dimension scale on the first axis only, the plainest use of scales, cannot be replayed: "'NoneType' object has no attribute 'dimensions'" (datasets/files.py:52-59).

## Fix

None has landed.

## Test

`tests/known/cases/outside/hdf5_with_a_time_scale_is_refused.py`, as an expected failure.
