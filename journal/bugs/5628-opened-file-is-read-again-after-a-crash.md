# 5628: A function's array from open_dataset changes its values when a worker crashes

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

[A copy now reads such an array whole, or is refused](../values-or-refusal.md), which ends what was left. The sampling below is deleted.

## How it showed

A function for `apply` uses `weights = xr.open_dataset(path)['w']`. The file is written anew during the run, and the worker is killed. The next sums were 3,200 for 32, as `ok` with no reason. Each call is promised its variables as they are on its line, and an open file is to be refused by name (L8). A redistribution does the same, also with a Zarr array.
It showed on every try, of two or more, and the control passes. b4ebbfcf fails too.

## Cause

By reading: the pickle of a lazy array only names its file, so each process that opens the copy reads the file as it is then (executor/copies/taking.py).

## Fix

A call's copy takes the values of xarray's lazy arrays and of read-only Zarr arrays, up to 8 MiB (`executor/copies/lazy_arrays.py`). Of up to 16 further arrays it takes a sample, and reading such an array fails if the file has another when the copy is loaded.
A recipe's own copy still names the file, so each run reads it anew, and saved states keep their digests.

## Test

`test_a_function_keeps_its_values_when_the_file_is_written_anew` and `test_an_array_of_a_closed_dataset_keeps_its_values` in `tests/unit/executor/copies/test_lazy_arrays.py`.

Up to 0.7.0: `tests/unit/executor/copies/test_lazy_arrays.py`, and the tester's case.

## Cost

An array whose file is not open in the copying process still only names it (5789), which is an expected failure in that test file. By reading, that includes a dataset that is opened outside its recipe's function.
A call reads the other values. A change of a larger array is missed if it spares the sample, or if no process loads the copy again. A read-only Zarr array no longer shows what another program writes to it later.

## What else was weighed

Copying a Zarr array that is open for writing would lose what a function saves in it. Comparing a file's date or size would end an analysis whose file has only been touched or appended to.
