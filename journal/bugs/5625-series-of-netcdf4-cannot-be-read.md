# 5625: evaluate no longer reads a variable of netCDF4.MFDataset

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

`evaluate(recipe, {'Te': netCDF4.MFDataset('*.nc')['Te']})` raises `AttributeError('data')` (U1, L11). So does the whole `MFDataset`.
It showed on each of three tries, and the control passes. b4ebbfcf gives the right values for the variable.

## Cause

`describe` takes whatever has a method `typecode` for an array of SciPy's reader. The variables of an `MFDataset` have one too (datasets/stored.py).

## Fix

Such a variable has a class of its own. netCDF4 decodes each file's values, and the axes' names lead to the times. Taking it for a plain array, as `b4ebbfcf` did, would have used step numbers for a whole `MFDataset`.

## Test

`test_a_series_of_files_from_netcdf4_is_read_with_its_times_and_fill_values` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
