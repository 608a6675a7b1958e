# 5789: Workers open and lock a closed netCDF file whose variables no function reads, so the simulation cannot append to it (from the fix of 5628; works in f548b603 and b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `takeovers`, a model.

The fix below is superseded by [A copy holds values, or is refused](../values-or-refusal.md).

## How it showed

An analyst opens a history file in a `with` block, and a function for `apply` uses only its coordinates, `history["x"].values`, which are in memory. The script submits the job and ends. While the job runs, another program opens the file to append a record, as a simulation does, and dies of "NetCDF: HDF error" (U1, and the spirit of S1 and B8). The file has one variable above 8 MiB. language.md now says to leave such an array's file alone, but this function never reads the array.
It showed in 2 of 2 runs. The control, which holds the coordinates alone, passes. It is a regression: f548b603 and b4ebbfcf pass.

## Cause

By reading: `_unchanged` samples every large variable as the copy is loaded. xarray keeps that file open, with HDF5's lock, for the executor's life (executor/copies/installed/lazy_arrays.py). The analyst's own process should reopen it too, whatever its size.

## Fix

The fix of 5628 had caused this. Copying leaves an array alone if its file is closed. A process that compares a sample closes the file again.

## Test

`test_a_copy_keeps_no_file_open_that_its_function_has_not_read` in `tests/unit/executor/copies/test_lazy_arrays.py`, and the tester's case.

## Cost

5627 and 5628 are back for closed files. A large array's file that was open on the call's line is still opened for a moment whenever a process loads the copy, and a writer could meet that lock.
