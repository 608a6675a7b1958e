# 5693: np.isin with a table of millions fails every step at the planned limit

State: fixed. Harm: lost. Found by the fixer `memory`, a model.

## How it showed

`np.isin(u, np.arange(5_000_000))` on a field of 400 numbers failed both steps with a MemoryError, at the planned 896 MB. The comparison of [5527](5527-awkward-transform-fails-at-the-planned-limit.md) led to it.

## Cause

NumPy sorts several copies of the table, which took about 47 bytes for each of its numbers. The plan counts only what grows with the field.

## Fix

A large table is searched one slab at a time. `np.interp` and `np.digitize` take only about one copy of theirs, and were left.

## Test

`test_a_search_in_a_large_table_makes_no_copy_of_it` in `tests/unit/graph/test_footprint.py`. It fails without the fix. The run above now passes.

## Cost

The time was not measured.
