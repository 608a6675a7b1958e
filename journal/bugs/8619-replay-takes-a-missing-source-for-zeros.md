# 8619: `replay` plays zeros for a missing source of an HDF5 virtual dataset

State: fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

One of two ranks' files was missing. The means were `ok` 1 for 2, and nothing was said.

## Cause

HDF5 reads what it cannot open as the fill value, and the end of a short raw file as zeros.

## Fix

`replay` and `evaluate` refuse an h5py dataset whose virtual source is missing or too small, or whose raw file is short. A fill value of NaN marks the gap by itself, and is let through.

A variable that netCDF4 or xarray has opened is looked up in its file with h5py, and checked in the same way. A mapping of unlimited size needs a source that is as long as the joined array.
A numbered series (`%b`) needs a source for each block that lies within the array.

An array that xarray has loaded knows its file and its shape there, but not its group or its old name. So the arrays of that shape and name are checked, or all of that shape if none has the name.

Without h5py nothing can list the sources, and netCDF4 does not even say that a variable has any. So Tailrace asks the HDF5 library that netCDF4 is linked with, and refuses a virtual or raw dataset until h5py is installed. That was tried with PyPI's netCDF4 only, and is passed over if a build hides HDF5's functions.

## Test

`test_a_virtual_dataset_needs_its_sources_unless_it_fills_with_nan` in `tests/unit/client/test_saved_formats.py`. So is `test_a_raw_file_of_hdf5_must_be_whole`.
So are `test_a_virtual_dataset_needs_its_sources_whichever_library_opens_it`, which was the expected failure, and `test_so_does_a_virtual_dataset_that_grows_with_its_sources`.
The three tests after those have a renamed array, a numbered series, and a Python without h5py.

## Cost

Each source file is opened once more, and so is a netCDF file for each variable that is read. A growing dataset is refused if one rank was killed before it wrote the last step. An array that xarray has loaded is refused if its sources have gone since.
A loaded and renamed array is also refused if another of its shape in the same file lacks a source. Without h5py, a virtual dataset is refused even if it is whole.

## What did not work

Without h5py, refusing every HDF5 file that the netCDF library has not made was weighed. It needs no call of HDF5, but would refuse plain files that 0.8.0 read rightly.
