# 5501: Missing values are data in a crop of several files, or in a group

State: partly fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

A run's two netCDF files have a `valid_range`, and -999 in a dead cell. After `open_mfdataset(...).sel(time=slice(5, None))`, which begins in the second file, `evaluate` gave a `nanmean` of -325 for 12 (L11). No value was computed or changed. In the control the crop begins in the first file, and the same steps give 12.
It is the same after `concat`, for an untouched array in a group if the root has another of that name, and for a loaded dataset whose file was since written anew. The fix of 5234 caused this.
It showed on every try, of two or more, and the control passes.

## Cause

`_is_as_stored` looks for the first slab in the root of `encoding["source"]`. xarray names only the first file there, and no group. So unchanged values pass for changed ones.

## Fix

The fix of 5234 had caused this. An array is as stored, changed or unknown (datasets/provenance.py). One that is still lazy tells by itself. One in memory is looked for in all groups of its file, and counts as changed only if that file has all its labels. If it stays unknown and has values outside its range, it is refused with the way out.

## Test

`test_a_valid_range_counts_in_a_later_file_and_in_a_group` in `tests/unit/client/test_saved_formats.py`.

## Cost

A loaded array from a later file, from Zarr or from SciPy's reader may be refused. One whose file has since been written anew with the same labels still passes for changed.
