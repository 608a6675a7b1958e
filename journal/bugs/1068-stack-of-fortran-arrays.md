# 1068: A stack of Fortran-ordered arrays overruns `put`

State: fixed. Harm: promise. Found by the tester of the rank's and the client's fixes.

## How it showed

`np.ones((2, 128, 128, 64, 22), "f4").transpose(0, 4, 3, 2, 1)` was admitted, and each put took 770 to 900 ms of CPU.

## Cause

The neighbours in memory lie on a middle axis, with 4 MiB behind each index of it. A band has 4 MiB in all, so the view got none, and the walk fetched each cache line 16 times. Admission counts bytes, whatever the layout.

## Fix

A plain copy is transposed straight into the piece, so its rows may have any length (see [1067](1067-band-slows-transposed-views.md)). The case's puts take 73 to 87 ms.

For a summary or a narrowed copy, long rows pass through the band in strips. The stretches then come out of order, so each part is told where the next one lies.
A survey already broke ties by place, for Fortran arrays. The pass over the view above takes this many ms of CPU, at best of four on a busy machine:

| Parts | Without strips | With them |
|---|---|---|
| A summary | 745 | 55 |
| A copy as float16 | 723 | 70 |
| A summary and a plain copy | 746 | 73 |

## Test

`test_a_stack_of_large_fortran_arrays_takes_about_as_long_as_one_of_small_ones` in `tests/unit/bridge/test_copy.py` compares CPU times, since cache misses cannot be counted there.
`test_rows_that_pass_through_the_band_in_strips_keep_their_places_and_the_first_of_equal_extremes` checks the values.
For 1,052 random views with ties, NaN and up to four parts, the pieces were the same to the byte with strips and without.

## Cost

None that showed: five other transposed views took within 2 ms of their earlier time, or less. Contiguous arrays get no band.

## What did not work

The first fix covered only plain copies, on the belief that a survey must take its elements in order.
Surveying each array of the stack by itself was not built. It would not have helped a narrowed copy.
