# 5782: A read-only Zarr array has no name in a function's copy (from the fix of 5628; works in f548b603 and b4ebbfcf)

State: fixed. Harm: wrong. Found by the tester `takeovers`, a model.

## How it showed

A function adds up a list of a group's arrays, and leaves out the one whose `basename` is `total`. The result is `ok` 48 for Python's 24 (L8, U1), with no fault and no change to the files.
It showed in 2 of 2 runs, and the control passes. It is a regression: f548b603 and b4ebbfcf pass.

## Cause

By reading: `_zarr` puts the values at the root of a `MemoryStore`, so `path`, `name` and `basename` are those of a root (executor/copies/installed/lazy_arrays.py).

## Fix

The fix of 5628 had caused this. The copy keeps the array's path, and is read-only too.

## Test

`test_a_zarr_array_keeps_its_name_and_stays_read_only` in `tests/unit/executor/copies/test_lazy_arrays.py`, and the tester's case.

## Cost

Its `store` is still one in memory, so a function cannot reach the folder or other arrays through that.
