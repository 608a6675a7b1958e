# 8619: `replay` plays zeros for a missing source of an HDF5 virtual dataset

State: partly fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

One of two ranks' files was missing. The means were `ok` 1 for 2, and nothing was said.

## Cause

HDF5 reads what it cannot open as the fill value, and the end of a short raw file as zeros.

## Fix

`replay` and `evaluate` refuse an h5py dataset whose virtual source is missing or too small, or whose raw file is short. A fill value of NaN marks the gap by itself, and is let through.

## Test

`test_a_virtual_dataset_needs_its_sources_unless_it_fills_with_nan` in `tests/unit/client/test_saved_formats.py`. So is `test_a_raw_file_of_hdf5_must_be_whole`.
`test_a_virtual_dataset_needs_its_sources_whichever_library_opens_it` in `tests/unit/client/test_saved_formats.py` shows what is left, and is an expected failure.

## Cost

Each source file is opened once more. Mappings of unlimited size are not checked, nor are datasets that netCDF4 or xarray has opened.
