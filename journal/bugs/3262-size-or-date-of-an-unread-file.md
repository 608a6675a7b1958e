# 3262: A state goes on whose steps use only the size or date of a file

State: fixed. Harm: wrong. Found by [the outside tester](../an-outsiders-test.md).

## How it showed

Each of these steps got another number in the next batch job, and its average went on with no `reason`: 2.32 for 3.

- It took `os.path.getsize("grid.bin")`, and never opened that file.
- It read `max(glob("eq/*.txt"), key=os.path.getmtime)`. The folder had the same names, but another file was now the newest.
- It counted `pkgutil.iter_modules(["plugins"])`, where a module had appeared.
- It took a number from `os.getcwdb()`, in a folder of another name.

## Cause

The observer saw the same `stat` for a size, a date and `os.path.exists`, and compared only whether the file was there. A listing by `pkgutil` passed for Python's housekeeping, and only `os.getcwd` was wrapped.

## Fix

A size or a date counts once the analyst's own code has used that field of a `stat`. The hooks are on the class `os.stat_result`, so they cover `os.path`, `pathlib`, `os.scandir` and `os.fstat` alike, and `os.stat` itself is not wrapped. A result has no path, so its inode is matched with the paths that the same task has named.

A search by `pkgutil` counts as a `glob` for modules, and `os.getcwdb` as `os.getcwd` does.

At first that left out installed packages and compiled code, since they take dates for their caches: xarray, for one, puts a file's date into Dask's token. But they then open the file, whose contents count anyway. So their use of a size or a date counts for a file that is never opened, and for no other. Nothing shows which fields machine code takes, so a `stat` by the analyst's own library, or by a Fortran runtime, counts as the size and the date. Unpacking a `stat` counts as all of its fields.

The price is a state that starts afresh, with a reason that names the file, where such code only asked whether a file is there, and the file has been written again. fsspec does that for each entry that it lists. I tried leaving out the entries of listed folders for large packages, but fsspec is as small as an analyst's own package, so that rule gained nothing and went.

A symbolic link's own date is not observed, and the manual says so.

Two silent answers from the same test went with this fix. A module that a function asks for only by `import_module("name")` or `find_spec("name")` now travels as if a statement imported it. If the name is worked out, workers look in the folder of the function's file. And `evaluate` refuses packed integers and fill values that h5py or Zarr hand over undecoded.

## Test

The lines with `getsize`, `getmtime`, `pkgutil` and `getcwdb` in `tests/unit/executor/test_reads.py`.

## What was considered

Neither of these was built. Comparing sizes and dates after every `stat` would reset a state whenever a marker file is touched. Counting `getmtime` as a read would hash every restart file in the folder, and still miss `Path.stat()`.
