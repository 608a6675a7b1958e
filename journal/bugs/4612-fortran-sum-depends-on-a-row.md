# 4612: A sum over a Fortran block changes when another job reads its first row

State: fixed. Harm: wrong. Found by the tester `answers`, a model.

## How it showed

A sum went from 86.94741423220067 to 86.94741423220077.

## Cause

A row reads the same in either order, and was called C's. The worker joined the block in the order of its first part, and a sum follows memory. See also [2982](2982-last-digit-of-sums-over-fortran-blocks.md).

## Fix

The rank gives such a part the order of its block.

## Test

`test_rows_and_columns_are_sent_in_the_order_of_their_block` in `tests/unit/bridge/test_several_blocks.py`.

## Cost

A put compares two strides for each block of which it sends a line. That was not timed.

## What else was tried or weighed

The worker could have taken Fortran's order if any part had it, but a block of two rows may have no such part.
