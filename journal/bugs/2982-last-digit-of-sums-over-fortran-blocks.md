# 2982: A sum over Fortran blocks depends on other jobs in its last digit

State: fixed. Harm: wrong. Found by a tester of the native chain.

## How it showed

In 45 of 5,000 random expressions, a sum or a variance changed when the pieces were cut up as other jobs' reads would cut them.
The nine that were measured changed by about 1e-15 of the largest value, or less. All had blocks in Fortran order. 0.6.0 does the same.

## Cause

A value that leaves its partition is made contiguous. A slice of a larger Fortran part was copied into C order, while the same elements stayed
in Fortran order if they had been put together from several parts. A sum follows the order of memory.

## Fix

`_as_if_sent` copies a slice of a Fortran array into Fortran order.

## Test

`test_a_sum_over_fortran_blocks_has_the_same_bits_however_other_jobs_cut_the_pieces` in `tests/unit/graph/test_graph_numpy.py`.
