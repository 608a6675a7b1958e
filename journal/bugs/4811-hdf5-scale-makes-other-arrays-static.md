# 4811: Hdf5 scale makes other arrays static

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One dimension scale in an HDF5 file makes arrays without one static, if they lie in a group or can grow. Each result of energy / power then has the whole history, [3, 6, 12] for 3. netCDF's invented `phony_dim` counts as an axis name (datasets/files.py:52-59, datasets/arrays.py:172).

## Fix

None has landed.

## Test

`tests/known/cases/outside/hdf5_scale_makes_other_arrays_static.py`, as an expected failure.
