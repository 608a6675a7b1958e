# The tester of earlier fixes

A model tested the fixes of 6200, 6241, 6242, 6300 to 6302 and 6340 to 6343. It looked for ordinary programs that they now fail, refuse or hang, and had written none of that code.

## What it tried, and what held

- Three runs on three ranks under `--keep`, each with particles, a moving window, a capture, a lazy Zarr array and a module that maps a file. Each had six redistributions, two killed recorders and a replacement.
  Two paused a worker for 5 s, and one had a stream. All 14 steps were recorded with the right values, and so were the captures. Only the function that counts its calls got a remark on a fresh copy.
- Strided, late, early and lagged analyses of such a module, through empty legs and replacements at redistributions. None hung on the pins.
- A replacement at a redistribution whose old job is cancelled, that is replaced again at once, or that raises. With the old job cancelled, two steps passed before the new one began, and its `reason` said so.
- Eighteen recipes that hold arrays of Zarr or netCDF, nine elementwise functions, and 24 functions that only read an object of some library.

## What it found

| Bug | What went wrong |
|---|---|
| [6460](../bugs/6460-a-loaded-zarr-dataset-is-refused-as-lazy.md) | A recipe with a loaded Zarr dataset was refused once its store had gone. |
| [6461](../bugs/6461-a-librarys-own-notes-count-as-a-change.md) | Reading Pint, Zarr, a DataTree or an `np.vectorize` counted as a change of variables. |

## What it did not try

6303, restarts, directories of 0.7.0, killed workers or schedulers, an old job whose compile hangs, an edit of an imported file during a fault, and C and Fortran ranks.
