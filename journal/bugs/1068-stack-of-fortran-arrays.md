# 1068: A stack of Fortran-ordered arrays overruns `put`

State: partly fixed. Harm: promise. Found by the tester of the rank's and the client's fixes.

## How it showed

`np.ones((2, 128, 128, 64, 22), "f4").transpose(0, 4, 3, 2, 1)` was admitted, and each put took 770 to 900 ms of CPU.

## Cause

The neighbours in memory lie on a middle axis, with 4 MiB behind each index of it. A band has 4 MiB in all, so the view got none, and the walk fetched each cache line 16 times. Admission counts bytes, whatever the layout.

## Fix

A plain copy is transposed straight into the piece, so its rows may have any length (see [1067](1067-band-slows-transposed-views.md)). The case's puts take 73 to 87 ms.

What remains: if the rank summarises such a view for an alert, or narrows it, the pass still takes about 0.7 s, as in 0.5.0. It takes a view that is in neither C's nor Fortran's order, with over 2 MiB behind each index of its contiguous axis.
Declare each array of the stack by itself, or raise `put_timeout`.

## Test

`test_a_stack_of_large_fortran_arrays_takes_about_as_long_as_one_of_small_ones` in `tests/unit/bridge/test_copy.py`. Its case with a summary is an expected failure.
Cache misses cannot be counted there, so it compares CPU times: the ratio is 1.2 to 2 for a copy, and 7 to 20 for a summary. That depends on the caches and the load, so the mark is not strict.

## What did not work

The rest was not attempted. A survey takes its elements in order, so its band needs memory of its own, and here that would be half of the array. A survey that follows the order of memory would need no band, but must then break ties between extremes by index.
