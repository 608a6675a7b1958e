# 4820: Replay reads unwritten cells from stale memory

State: fixed. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed

`replay` of WarpX's BP5 files with a refined level published stale heap memory, such as another array's 1e12, as `ok`.

## Cause

`load_chunk` leaves the cells that no block covers unset.

## Fix

The blocks are listed by `available_chunks`. Other cells are NaN, and such integers or particles are refused.

## Test

`test_cells_that_were_never_written_are_nan` in `tests/unit/client/test_saved_openpmd.py`.

## Cost

A byte for each cell of a mesh in several blocks. The HDF5 backend does not say what was written, and gives 0 there ([11403](11403-unwritten-cells-in-hdf5-are-zeros.md)).
