# 6600: Another job can change the last bit of a sum, if the array is in neither C nor Fortran order

State: fixed. Harm: promise. Found by the random test of sums on ranks.

## How it showed

One seed of 30 gave different last bits for a sum on the rank and on a worker. The array had its first axis fastest in memory, and the others in C order.
The worker's own result differs in the same way, depending on whether another analysis reads the whole block.

## Cause

A part travels in Fortran order if the first of its long axes has a smaller stride than the last (`begin_move` in `simd/gather.h`, at that time), and a sum follows that order.
For such an array, a slice with one index on the first axis counts as C, and the whole block as Fortran. 0.7.0 judges the same way.
Arrays in C or Fortran order, with or without ghost cells, are not affected.

## Fix

Every part now travels in the order of its block (`is_fortrans` in `bridge/arrays/blocks.py`), which replaces a special case for lines. For such an array `put` may transpose a slice that it used to copy straight, as it always did the whole block.

## Test

`test_no_other_job_changes_a_sum_of_a_slice_of_an_array_in_neither_order` in `tests/unit/protocol/test_sums.py`.
