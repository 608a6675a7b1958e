# One reader for saved output

Bugs 4801 to 4830 had few causes. `replay` and `evaluate` opened a file in different ways. Only xarray's arrays were asked for names, coordinates and dates. And each step of the search for times had a silent fallback, of which the last was the steps' numbers.

## Design

- Each format is opened by its own library, in `replay` as by an analyst. `datasets/groups.py` lists the arrays, and `datasets/stored.py` gives each the same description: axis names, attributes, attached coordinates and decoded values.
- xarray decodes each array's values by themselves, when they are read. So no other array can spoil them, and nothing falls back on raw numbers.
- What xarray passes off as data is found after decoding. The format's fill value and the valid range go through the same decoder, so one comparison serves for arrays that the analyst's xarray has already unpacked.
- Times are what the file declares, or else a series with a usual name. A series that only might be the times is named in an error. The steps' numbers serve only if there is none.

## What was weighed

- **Opening everything through xarray.** It refuses a whole Zarr store for one bare array, aligns all groups, and needs the netCDF library for HDF5, which crashed on float16.
- **netCDF4's own masking.** It masks 255 in bytes, and would have differed from xarray on the same file.
- **HDF5's `fillvalue`, and that of Zarr arrays without names.** Both stay data, since those libraries treat them as initial values.
- **Leaving `evaluate`'s raw arrays without labels.** No program would have changed, but a recipe would then pair axes by position in `evaluate` and by name in `replay`.

## Cost

The aim was less code, and it is more: the package grew from 808 lines to 1,395. Five libraries each have their own words for the same four facts.
`evaluate` needs xarray for a file with fill values. Some files that were read with the steps' numbers are now refused until `time` is given.
