# 4801: Replay takes masked integers for data

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Masked cells that netCDF4 wrote with its defaults (no `_FillValue` attribute) are replayed as data in integer, packed or scaled variables: a mean temperature of -70.7 for 15. Only unscaled floats are masked (datasets/arrays.py:103, datasets/netcdf.py:42). A relative of 2482.

## Fix

None has landed.

## Test

`tests/known/cases/outside/replay_takes_masked_integers_for_data.py`, as an expected failure.
