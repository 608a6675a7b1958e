# 11403: Unwritten cells of an openPMD series in HDF5 are read as 0

State: open. Harm: wrong. Found by a model that read the manual of 0.8.0.

## How it showed

Two of a mesh's four cells were written. `evaluate` gives [1, 1, 0, 0] as `ok` from HDF5, and [1, 1, NaN, NaN] from BP5. `replay` has the same reader.

## Cause

openPMD's HDF5 backend does not say which cells were written ([4820](4820-replay-reads-unwritten-cells-from-stale-memory.md)).

## Fix

None was tried. HDF5 knows which whole chunks were never written, but within a chunk an unwritten cell is stored as a 0.

## Test

The case `h5` of `test_cells_that_were_never_written_are_nan` in `tests/unit/client/test_saved_openpmd.py` is an expected failure.
