# 5736: A variable of netCDF4.MFDataset gets step numbers for its times, and a whole one the first file's origin (rest of 5625)

State: fixed. Harm: wrong. Found by the tester `functions`, a model.

## How it showed

`evaluate(recipe, {'Te': MFDataset(...)['Te']})` has the times 0, 1, 2, 3, although the files have a coordinate `time`. A derivative is `ok` 1 for 1/1800 (L11, and language.md: "The times are that axis' coordinate"). A variable of a plain `Dataset` gets its times.
If each file counts hours from its own start (the argument `origins`), the whole `MFDataset` gets 0, 1800, 0, 1800 for 0, 1800, 3600, 5400. netCDF4 shows those numbers too unless `MFTime` is used, but here it is `evaluate` that makes dates of them. xarray is right.
Each form showed in 3 of 3 runs, and the control passes. It is no regression: b4ebbfcf gave step numbers too, and f548b603 raised.

## Cause

By reading: `_NetCDFSeries` has no `coords`, and its `attrs` are the first file's (datasets/stored.py).

## Fix

The variable takes its coordinates from its series. Times whose units differ from file to file are refused, and the error names `MFTime`, which is netCDF4's own way to join them.

## Test

`test_a_variable_of_a_series_has_its_times_unless_the_files_disagree_or_are_cut` in `tests/unit/client/test_saved_formats.py`.

## Cost

It reads two private attributes of netCDF4, which has no public ones for this.
