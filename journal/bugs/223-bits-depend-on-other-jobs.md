# 223: A sum's last bits depend on what other analyses read

State: fixed. Harm: promise. Found by the answers tester.

## How it showed

The sum of a slice differed in its last bits when another analysis read the whole array.

## Cause

Alone, the slice arrives contiguous. Otherwise it is a strided view of a larger part, and NumPy's pairwise sum groups the elements
differently.

## Fix

A sum or a product makes each tile contiguous first, and Dask code is given contiguous pieces.

## Test

`test_the_bits_of_a_sum_do_not_depend_on_what_other_jobs_read` in `tests/unit/graph/test_precision.py`.

## Cost

One more copy where a piece is a strided view.

## What did not work

Copying in the reader would cover every kernel, but would copy a whole piece for each shift of a stencil. So the bits of `cumsum`
and of matrix products, which were not examined, rest on NumPy and BLAS treating both layouts alike.
