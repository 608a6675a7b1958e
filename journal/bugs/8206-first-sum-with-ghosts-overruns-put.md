# 8206: The first sum of a vector field with ghost cells overruns `put`

State: fixed. Harm: promise. Found by the tester of the ranks, a model.

## How it showed

The first put of 128 MB with ghost cells and three components took 495 ms.

## Cause

Until its own loop was compiled, the sum ran a loop for any strides, three elements at a time.

## Fix

`put` only copies, and [the sums are made after `put`](../sums-after-put.md). The case's first put takes 7 ms of CPU time.

## Test

`test_put_only_copies_and_the_sums_come_from_that_copy` in `tests/unit/protocol/test_sums.py`. No test times a put.

## Cost

See [the design](../sums-after-put.md#what-it-costs).
