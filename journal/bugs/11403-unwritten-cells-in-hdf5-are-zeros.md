# 11403: Unwritten cells of an openPMD series in HDF5 are read as 0

State: partly fixed. Harm: wrong. Found by a model that read the manual of 0.8.0.

## How it showed

Two of a mesh's four cells were written. `evaluate` gives [1, 1, 0, 0] as `ok` from HDF5, and [1, 1, NaN, NaN] from BP5. `replay` has the same reader.

## Cause

openPMD's HDF5 backend does not say which cells were written ([4820](4820-replay-reads-unwritten-cells-from-stale-memory.md)).

## Fix

`datasets/openpmd_hdf5.py` asks HDF5, through h5py, which chunks of a dataset it has stored. The others, and a dataset with no storage at all, are treated as ADIOS2's missing blocks are: cells are NaN, and integers and particles are refused.
A dataset with a fill value of its writer's choice is read as before, and so is a virtual or an external one.

The dataset's name comes from the library's `my_path`. That begins with `iterations` in 0.16 and with `data` in 0.17, so its first part is not used, and the folder is the series' own `meshesPath` or `particlesPath`.

## What is still open

The case that showed the bug is not cured. Its four cells are one chunk, which HDF5 fills with zeros when it first stores it. The library sets no fill value, so the file holds nothing that tells an unwritten cell from a written 0. The same holds wherever HDF5 allocates a whole dataset at once, as it does for parallel writers.
A refusal would have to refuse every dataset that holds a 0, so none was added.

## Test

`test_chunks_and_datasets_that_hdf5_never_stored_are_nan` in `tests/unit/client/test_saved_openpmd.py` fails without the fix. The case `h5` of `test_cells_that_were_never_written_are_nan` is still an expected failure.

## Cost

Each read of a component opens its file once more, and a series with a file for each iteration lists its folder once an iteration. Neither was timed.
A code that leaves whole chunks unwritten to mean 0 now gives NaN there, or a refusal, as it does through ADIOS2.
