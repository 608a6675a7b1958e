# The tester `connectors`: the reader's and the engine's fixes

I read the fixes of 4701 to 4723 in the engine and the C calls, and those of 4801 to 4830. The finds are 5141 to 5155.
Each case failed in at least two runs, and its control passed twice. Each also ran on the last release.
5141, 5142, 5145, 5152, 5153 and 5155 are new since then. The ranks of the five cases in `clients` are threads with a bridge each, against a real cluster.

## What held

- **Files.** 39 small files, written by netCDF4, xarray and h5py, went through `evaluate` by each library that opens them, and eight through `replay`. Dates in netCDF 3 and 4 and Zarr 2 and 3, durations, text coordinates, booleans, complex Zarr and big-endian fill values were right.
- **openPMD.** Unwritten cells and an empty species were right in file-based BP4 and BP5, and in group-based BP4.
- **WarpX** from conda-forge ran seven times on one rank, stopping between outputs. None died. Five matched `replay` of WarpX's own files to five digits: both encodings, each also with a species that empties and fills again, and `5::10`. One sampled its particles at random, so only its meshes could be compared, and those matched. The seventh is 5142.
- **Restarts**, with the cases' small code. Six chains were right: a job with one irregular output, one with only its repeat, a stop at the first regular output, a pause, and two gaps between jobs.
- **Refused puts** with a time: one, two in a row, the first, the last, and with `buffer`.

## What 4706 and 4715 leave

4706 leaves 5148, 5149 and 5150. The manual describes the rule behind 5148, but the answer is wrong and the README does not list it. 4715 leaves 5154, and its fix caused 5155.

## 4720

I agree that the plugin's interface offers no fix. I do not agree that none is possible.
`core::Engine::Flush` is an exported symbol. I built a library of one line, `void _ZN6adios24core6Engine5FlushEi(void*e,int t){}`, and named it in `LD_PRELOAD`.
A Python program that flushes after each step then ended with status 0 and all three results, on ADIOS2 2.13. Without it, the program died at its first `Flush`.
That writes to no memory of ADIOS2, and engines with a `Flush` of their own keep it. It costs one more variable in the job's script, and silences `Flush` for any other engine that lacks one.
`BetweenStepPairs` is exported too. I did not try it: a replacement would have to track each engine's steps.
The bug should count as open. It is not in the README's known issues, and its case passes only on the manual's words.

## Seen, and not filed

- Variable-based BP4 with a species that is empty in a middle iteration aborts the reader. openPMD's own linear reading stops there too. With 0, 2, 3, 4 and 5 particles, linear reading works, and `replay` ends with an error after step 0 (seen once).
- Through h5py, a netCDF file's `x_shift` is silently missed, since `coordinates` is not read. xarray and netCDF4 find it.
- An HDF5 time axis with two scales, `cycle` and then `time`, or with the label `iteration`, now needs `time_dim`. So does `time` beside `timers/time` need `time`. The last release's `evaluate` took all three through h5py.
- An integer coordinate that was never written now refuses the file. The last release took it.
- Integers in plain HDF5 with an attribute `scale_factor` are now multiplied by it. Times beyond a stale `valid_max` become NaN.
- The README still lists 4703, whose entry says fixed.

## Leads

Of LEADS.md, I tried two: "years since" is still refused, with a clear error, and an attribute of `h5py.Empty` does no harm.
Not tried: the engine on several ranks, C and Fortran programs (read only), streams and peeks (4716, 4717, 4722), SciPy's reader, and the other leads on the engine.
