# 6342: An operand that reads a file by itself is read again in each leg

State: fixed. Harm: wrong. Found by the tester of analysts' code.

## How it showed

In `u * weights`, the weights are an object whose `__array__` loads a file. The file is edited from 1 to 5, and the ranks redistribute. A dict and a recipe both gave 1, 1, 5, all `ok` and with no `reason`.
A unit test then showed the same for a DataArray over a delayed `np.load`.

## Cause

A transcript kept a copy of the object, and each leg asked that for its values. Only the arrays of xarray, Zarr, h5py and netCDF4 were read beforehand.

## Fix

A call is noted with the values of every operand that has yet to be read: any stand-in for an array, by the rule that the call itself uses, and any Dask collection. See `_in_memory` in `campaign/legs/noting.py`. The list of libraries that it had is gone.

## Test

`test_an_operand_that_reads_a_file_by_itself_keeps_its_values_in_a_transcript` in `tests/unit/executor/copies/test_lazy_arrays.py`.

## Cost

Such an operand is read twice on its line, once for the call and once for the transcript. One in a function's variables is still copied as an object, and so reads data in each step.
