# 3262: A state goes on whose steps use only the size or date of a file

State: open. Harm: wrong. Found by [the outside tester](../an-outsiders-test.md).

## How it showed

Each of these steps got another number in the next batch job, and its average went on with no `reason`: 2.32 for 3.

- It took `os.path.getsize("grid.bin")`, and never opened that file.
- It read `max(glob("eq/*.txt"), key=os.path.getmtime)`. The folder had the same names, but another file was now the newest.
- It counted `pkgutil.iter_modules(["plugins"])`, where a module had appeared.
- It took a number from `os.getcwdb()`, in a folder of another name.

## Cause

The observer sees the same `stat` for a size, a date and `os.path.exists`, and compares only whether the file is there. A listing by `pkgutil` passes for Python's housekeeping, and only `os.getcwd` is wrapped.

## What was considered

Neither of these was built. Comparing sizes and dates after every `stat` would reset a state whenever a marker file is touched. Counting `getmtime` as a read would hash every restart file in the folder, and still miss `Path.stat()`.
