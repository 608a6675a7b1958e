# 5756: np.isin with a large unsorted table of labels is 30 times slower, and steps are skipped

State: fixed. Harm: hole. Found by the tester `borders`, a model.

## How it showed

U1. No fault. `np.isin(labels, table).sum(axis=1)` looks up 2**20 integers in an unsorted table of a million out of five million, as with the ids of one group. With a step each second, 16 and 15 of 24 steps were skipped in two runs. The control, with the table sorted, skips none.
This is a regression from the fix of 5693, whose time was not measured: f548b603 and b4ebbfcf skip none.

## Cause

NumPy searches integers by a lookup table only if their range is at most six times the two arrays' sizes. A slab of an unsorted table has the whole range but only 2**17 numbers, so `slabs.isin` (executor/kernels/slabs.py) makes it sort instead.
For a tile of 65,536 values, tables of 200,000, one million and two million took 3, 8 and 13 ms of the processor before, and take 31, 242 and 494 ms now. A sparse table has become faster.

## Fix

The table is sorted once, when the analysis is built. Each slab is then about as dense as the whole.

## Test

`test_a_search_in_a_large_unsorted_table_of_dense_labels_sorts_nothing_in_a_step` in `tests/unit/graph/test_footprint.py`. It fails without the fix, and the tester's case passes with it.

## Cost

One sort of the table for each build.
