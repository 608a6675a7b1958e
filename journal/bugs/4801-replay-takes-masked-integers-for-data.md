# 4801: Replay takes masked integers for data

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

A packed sea temperature whose land netCDF4 had masked, with no `_FillValue` attribute, had a mean of -70.7 for 15.

## Cause

xarray masks only a declared fill value. Our own check looked for the default of floats in the unpacked values, where that of integers is some other number.

## Fix

`Missing` in `datasets/netcdf.py` sends the stored type's default fill value through the variable's own decoding, and compares with that.

## Test

`test_packed_values_are_unpacked_and_only_the_files_fill_value_is_missing` in `tests/unit/client/test_saved_formats.py`.

## Cost

A writer that packs into the whole range of int16, and declares no fill value, gets NaN for -32767. netCDF4 masks that value too.

## What else was tried or weighed

The earlier rule refused only a step in which every value was the fill, so that such a writer lost nothing. It could not see a coastline.
