# 8619: `replay` plays zeros for a missing source of an HDF5 virtual dataset

State: partly fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

One of two ranks' files was missing. The means were `ok` 1 for 2, and nothing was said.

## Cause

HDF5 reads what it cannot open as the fill value, and the end of a short raw file as zeros.

## Fix

`replay` and `evaluate` refuse an h5py dataset whose virtual source is missing or too small, or whose raw file is short. A fill value of NaN marks the gap by itself, and is let through.

A variable that netCDF4 or xarray has opened is looked up in its file with h5py, and checked in the same way. A mapping of unlimited size needs a source that is as long as the joined array.

## Test

`test_a_virtual_dataset_needs_its_sources_unless_it_fills_with_nan` in `tests/unit/client/test_saved_formats.py`. So is `test_a_raw_file_of_hdf5_must_be_whole`.
So are `test_a_virtual_dataset_needs_its_sources_whichever_library_opens_it`, which was the expected failure, and `test_so_does_a_virtual_dataset_that_grows_with_its_sources`.

## Cost

Each source file is opened once more, and so is a netCDF file for each variable that is read. A growing dataset is refused if one rank was killed before it wrote the last step. An array that xarray has loaded is refused if its sources have gone since.

## What stays open

These were found by reading. The second has an expected failure, `test_a_virtual_dataset_needs_its_sources_although_xarray_has_loaded_and_renamed_it`, and the others have no test.

- Nothing is checked if h5py is not installed, since netCDF4 does not say whether a variable is virtual.
- Nor is an array that xarray has loaded or computed, and that has since been renamed or lies in a group. It no longer knows its name in the file.
- A numbered series of sources (`%b`) is not checked.
