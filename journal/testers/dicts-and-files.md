# The tester `clients`, on dicts, files and the engine

A model tested `f548b603` for about 50 minutes. Each find's case failed twice, passed its control, and ran once on `b4ebbfcf`. Causes come from reading, unless the entry says otherwise.

## Finds

| Bug | What goes wrong | b4ebbfcf |
|---|---|---|
| 5621 | A dict's `einsum`, `tensordot` or weighted mean fails after a redistribution. | Passes |
| 5634 | So does a plain scan, if the analyst has another release of Dask. | Passes |
| 5631 | A package's constant in one `map` gets the whole dict refused there. | Passes |
| 5630 | An operand from h5py or netCDF4 ends the whole dict there. | Fails |
| 5627 | An operand from an opened file takes the file's new values there. | Fails |
| 5629 | A `map` changes its meaning there through a module's or class's variable. | Fails |
| 5628 | A function's array from an opened file changes when a worker crashes. | Fails |
| 5622 | The first file's valid range masks good values of later files. | Passes |
| 5623 | Cells that were assigned to are masked by the file's range. | Passes |
| 5624 | A transposed Dask array loses its valid range. | Fails |
| 5625 | A variable of `netCDF4.MFDataset` cannot be read. | Passes |
| 5626 | A write through `einsum`, or `clip`'s positional `out`, is dropped in `map`. | Fails |
| 5632 | The engine forgets static arrays when a code closes its output and appends. | Fails |
| 5633 | Equal readers of a stream are refused if its `map` has an `einsum`. | Fails |
| 5635 | With `buffer_bytes`, a lower job's particles make a higher alert skip. | Fails |

## What held

- 66 analyses of fields and particles, with lags, windows, states and PCAs, went through three redistributions on two ranks. As dicts and as recipes, all 559 results each matched `evaluate`. Five scans were also compared with NumPy.
- Of 95 functions for `map` in dicts, 84 went on rightly after a redistribution. Nine are 5621, one draws unseeded numbers, and one is refused by both releases.
- Of 52 functions that use real libraries, 43 gave the script's value, against 45 under the last release. The two others are documented refusals of a package's differing values. The one wrong value, in both releases, is a PyWavelets wavelet whose bandwidth was set afterwards. I suspect that library's own pickle.
- 28 series from real openPMD 0.17 gave the same values, times and shifts through the engine as through `replay`. They had both encodings, moving windows, constants, changing units and empty species.
- A Fortran program on ADIOS2, with two ranks, ghosts, sections, nodal and static arrays, local values and particles, gave 84 right results. It kept its file open, or closed it after each step.
- 15 runs of large strided particles with three priorities and short timeouts had no wrong value or receipt. Skips in two of them led to 5635.
- 19 kinds of edit each kept a peek from using another definition's state, and kept two analyses apart.
- The earlier fuzzers had new seeds: 36 runs of fields, 41 of particles, 39 of time and 10 of the data path, which draws ranks in Python, C and Fortran. Their complaints were 19 documented failures of integers without rows, and one capture that its quota had dropped.

## Earlier leads

- A variable-based mesh or column that turns constant now works in the engine.
- The engine from Fortran works.
- The false alarms between processes that the entry of 4116 feared are real: 5621 and 5634.

## Seen, and not filed

- A `pinv` that is computed inside a dict's `map` fails after a redistribution on the very same machine, unless `OPENBLAS_NUM_THREADS` is 1. The manual warns only of other processors.
- In `map`, `a *= b` may widen the type where NumPy keeps it.
- With Dask 2027.1.0, the `clip` of 5626 is right, but a write through `np.matrix_transpose` is dropped.
- `evaluate` lists no groups of an `xarray.DataTree`, and refuses an `.npz` with a pickled member that it does not use.
- A variable that only a string names, as in `numexpr` or `DataFrame.query`, is missing on the workers. That fails loudly.

## Not tried

I did not try an MPI build of ADIOS2, for which the package cache had no solution, nor WarpX, Flang, network faults, or the other entries of LEADS.md.
I dropped PlasmaPy, since its import tried to reach api.github.com by itself. That happened ten times before I saw it, and each failed at the name's lookup.
