# 5622: The first file's valid range silently masks good values of the later files

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

Two netCDF files are packed into int16, each with its own `scale_factor`, and both have the same `valid_range` in stored numbers, as CF prescribes. After a plain `open_mfdataset`, `evaluate` gave a `nanmax` of 2 for 30 on the second file's step, as `ok` (L11, U1). It is the same after `concat`, and for floats whose files each have their own `valid_max`. A true value that equals the first file's unpacked default fill value becomes NaN too.
It showed on each of three tries, and the control passes. b4ebbfcf gives 30.

## Cause

xarray keeps only the first file's attributes and encoding. `is_as_stored` says yes for the whole series, and `netcdf.Missing` unpacks the range with the first file's scale (datasets/provenance.py, datasets/netcdf.py).

## Fix

[The range no longer counts for xarray's arrays](../valid-ranges.md).

The default fill value is still unpacked with the first file's scale. A later file's value must equal that to the last bit to be hit.

## Test

`test_the_first_files_valid_range_masks_nothing_of_the_later_ones` in `tests/unit/client/test_saved_formats.py`.

## Cost

See that entry.
