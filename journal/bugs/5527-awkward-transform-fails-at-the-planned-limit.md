# 5527: The transform of a long line of awkward length fails every step at the planned limit

State: fixed. Harm: lost. Found by the tester `memory`, a model.

## How it showed

`abs(np.fft.rfft(u)).max(axis=(1, 2))` ran on two lines of 4,000,037 float32 and two workers, at the planned 1,590 MB. Every accepted step failed with a bare "MemoryError", against C4 and B1. No fault is needed.
It did so in 2 of 2 runs, and with a length of 12,582,917 at 4,730 MB. The control, with a length of 4,000,000, passes at its 926 MB.

## Cause

The plan reserved 56 bytes for each element of a line. NumPy transforms a length with a large prime factor by Bluestein's algorithm, and we measured up to 164 bytes for that, and 65 for a plain length in float32.
It allocates most of those in C++, where the `tracemalloc` of `test_footprint.py` does not see them.

## Fix

A transform also reserves its work arrays, by the factors of its lengths (`executor/kernels/slabs.py`). So does a transform by Dask, which took up to 4.3 times its estimate.
A transform that lengthens one axis before it shortens another reserves for its largest stage: one took 45 MiB against an estimate of under 1.

We compared the estimates of 40 expressions with the peak address space of a forked process, on lines of a million elements. No transform is now over its estimate, nor any sort, quantile, matrix norm or product.
Dask's SVD was, and so were `np.isin`, `np.interp` and `np.digitize` with tables of a million numbers.

## Test

`test_a_transform_of_long_lines_whose_length_is_prime` in `tests/cluster/worker/test_planned_limit.py`, for both kinds of transform. Both fail without the fix. The tester's case passes.

## Cost

The case's planned limit is 3,410 MB in place of 1,590. A plain length reserves 8 bytes more for each element of one or two lines.
A transform that pads first does need its large middle stage: `fft2(u, s=(64, 2048))` on 2,048 by 64 took 25 bytes for each of 2,048 by 2,048 elements, and reserves 56.

## What did not work

Taking the longer of both lengths for each axis reserved far too much for a transform that crops first.
The new class of field at first had a name of its own in the digests by which saved states know their lags. Reading found that before it landed.
