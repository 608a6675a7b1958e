# 3262: A state goes on whose steps use only the size or date of a file

State: partly fixed. Harm: wrong. Found by [the outside tester](../an-outsiders-test.md).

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

Three uses are still not seen: a size or date that an installed package or compiled code takes, a symbolic link's own date, and a result that is unpacked, sliced or compared whole. Small installed packages do count for environment variables, but are left out here, since many of them take dates only for their caches.

## What was considered

Neither of these was built. Comparing sizes and dates after every `stat` would reset a state whenever a marker file is touched. Counting `getmtime` as a read would hash every restart file in the folder, and still miss `Path.stat()`.
