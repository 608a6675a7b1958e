# 5781: A slice of open_dataset that a function changes in place stays changed for later steps (from the fix of 5628; works in f548b603 and b4ebbfcf)

State: fixed. Harm: wrong. Found by the tester `takeovers`, a model.

## How it showed

A function for `apply` does `surface = ds["t"].isel(level=0).values; surface -= 273`, with `ds` from `xr.open_dataset`. Python reads the slice anew on each call, and gives the biases 0, 1, 2, 3. The cluster gives `ok` 0, 274, 548, 822 (L8, U1). No fault occurs, and the file never changes. `a = ds.m[1]; a -= u` does the same, and so does a whole variable with `cache=False`.
It showed in 2 of 2 runs, and the control passes. It is a regression: f548b603 and b4ebbfcf pass.

## Cause

By reading: `LazyArrays.reduce` gives `CopyOnWriteArray(values)`, whose slices are writable views of the one array in the copy. A lazy array gave a new array at each read (executor/copies/installed/lazy_arrays.py).

## Fix

The fix of 5628 had caused this. The copy's values now stand in for the file, behind xarray's own lazy wrappers, and each read gives a new array.

## Test

`test_a_change_in_place_lasts_only_as_long_as_it_would_with_the_file` in `tests/unit/executor/copies/test_lazy_arrays.py`, and the tester's case.

## Cost

None.
