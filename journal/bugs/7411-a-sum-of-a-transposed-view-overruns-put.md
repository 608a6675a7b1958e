# 7411: A rank's sum of a transposed view overruns `put`

State: fixed. Harm: promise. Found by the release tester, a model.

## How it showed

A rank put 185 MB of float32 whose last two axes were swapped, and a job summed it. All of 12 puts took 277 to 388 ms of CPU time. In 0.7.0 they took 123 to 163.

## Cause

The sum ran inside `put`, in C's or Fortran's order, so that it had a worker's bits. That took one element from each cache line. The copy reads such a view in bands, and the sums' kernels did not.

## Fix

`put` makes the same banded copy as for elements, and [the sums are made after `put`](../sums-after-put.md).

## Test

`test_put_only_copies_and_the_sums_come_from_that_copy` in `tests/unit/protocol/test_sums.py`. No test times a put.

## Cost

See [the design](../sums-after-put.md#what-it-costs).

## What did not work

For 0.8.0 three options were rejected on paper. A variance cannot follow the copy's band. Walking in the view's own order changes bits. A copy to scratch memory seemed to exceed `buffer_bytes`, but it is now counted there.
