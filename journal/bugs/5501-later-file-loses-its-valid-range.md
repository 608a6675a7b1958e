# 5501: Missing values are data in a crop of several files, or in a group

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

A run's two netCDF files have a `valid_range`, and -999 in a dead cell. After `open_mfdataset(...).sel(time=slice(5, None))`, which begins in the second file, `evaluate` gave a `nanmean` of -325 for 12 (L11). No value was computed or changed. In the control the crop begins in the first file, and the same steps give 12.
It is the same after `concat`, for an untouched array in a group if the root has another of that name, and for a loaded dataset whose file was since written anew. The fix of 5234 caused this.
It showed on every try, of two or more, and the control passes.

## Cause

`_is_as_stored` looks for the first slab in the root of `encoding["source"]`. xarray names only the first file there, and no group. So unchanged values pass for changed ones.

## Fix

[The range no longer counts for xarray's arrays](../valid-ranges.md). So the answer is that of `np.nanmean` for the array that `evaluate` is given, and no longer depends on how it was opened, cropped or transposed. The dead cell stays data.

## Test

None. The case demands another answer than the analyst's own Python gives.

## Cost

See that entry.

## What else was tried or weighed

A second rule looked for the values in all groups of the file, and refused an array that it could not place. It missed a file that was written anew, and left 5622 to 5624.

## Since then

Such a value is refused. [5233](5233-converted-file-loses-its-valid-range.md) has the rule, its test and its cost.
