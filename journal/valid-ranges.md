# A valid range does not count for xarray's arrays

## Problem

netCDF4 masks the values outside a variable's `valid_range`. xarray does not, but it keeps the attribute through maths, assignments and joins of files.
We wanted a file to give the same values through either library, so `evaluate` had to know whether an xarray array still held its file's values.

## What did not work

Three rules tried to tell, and a tester broke each within the hour.

| The range counts | It missed |
|---|---|
| Always | A change of units (5141) |
| While the array has its encoding | Maths in place (5234), and `astype` (5233) |
| While its first slab is in its file, or Dask's graph has no maths | Later files and groups (5501), Zarr (5502), files with different ranges (5622), assignments (5623) and transposes (5624) |

Each mistake gave a wrong `ok`, and most hit programs that `b4ebbfcf` answered rightly. Refusing every doubtful array was rejected on paper, since it would refuse those programs too.

## Decision

`evaluate` applies no range to an xarray array, as xarray applies none. So no history needs guessing. It still masks netCDF's default fill value, which marks cells that were never written. `datasets/provenance.py` is gone.
The range still counts in `replay`, and for the arrays of netCDF4, h5py, Zarr and SciPy, which are the file's own values.

## Cost

A dead cell that only a `valid_range` marks is data if xarray opened the file, as it is in xarray and was in `b4ebbfcf`. The manual says so.
The cases of 5501 and 5624 demand NaN there, as the manual did then. The tester `functions`, which wrote neither, agrees with the limit, and asked to keep them with xarray's answer. That is `test_a_dead_cell_is_data_however_xarray_has_joined_cropped_or_transposed_its_files`. Three unit tests of the last rule went with it, and a fourth no longer has xarray among its openers.

## Since 0.8.0

A dead cell that passes for data is a wrong answer, whoever else gives it too. So a value outside the range is now refused. That needs no history either, and spares every array whose values all lie within. See [5233](bugs/5233-converted-file-loses-its-valid-range.md).
