# 5525: A spectrum by Dask in map fails every step at the planned limit

State: fixed. Harm: lost. Found by the tester `memory`, a model.

## How it showed

`u.map(lambda step: (abs(da.fft.fft(step)) ** 2).mean(axis=(0, 1)))` ran on two pieces of 50 MB and two workers, at the planned 965 MB. Every accepted step failed with a MemoryError, against C4 and B1. No fault is needed, and no function of the analyst runs on a worker.
It did so in 2 of 2 runs, and passed with three times the limit. `da.nanvar` in `map` failed 4 of 4 steps at 620 MB.

## Cause

Dask's own tasks have only the default workspace. Under `tracemalloc`, in steps of the field, the spectrum takes 5.0 for an estimate of 2.5, `nanvar` 3.1 for 1.0, `nanmedian` 2.9 for 1.0, `histogram2d` 4.6 for 1.5, and `svd` 3.0 for 1.5.
The fix of 5201 covers only Tailrace's own kernels.

## Fix

Nothing says what one of Dask's own tasks allocates. So each reserves eight copies of its value or its largest input, just above the most that the tester's figures call for.
Arithmetic, sums and moves of data, which are known by their names, keep one.

## Test

The cases `dask spectrum` and `dask nanvar` of `test_a_step_allocates_no_more_than_is_reserved_for_it` in `tests/unit/graph/test_footprint.py`. They fail without the fix.

## Cost

Other Dask code on large pieces needs a higher limit: the case's is 3,320 MB in place of 965. The figure is no proven bound: an SVD of very wide chunks has taken more.

## What did not work

Eight copies for every task refused a job of the suite that only gathers and sums, and that runs well in 400 MB.
