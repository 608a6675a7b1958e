# 3602: A state goes on although a `glob` in C finds other files

State: fixed. Harm: wrong. Found by [the newcomer's test](../a-newcomers-test.md).

## How it showed

An analyst's C function counted `coils/*.dat`. Two files were added between batch jobs, and the state went on with no `reason`.

## Cause

The C library lists the folder by an inner call, which a preloaded `opendir` does not see.

## Fix

`glob`, `scandir`, `ftw` and `nftw` have stand-ins of their own. So has `fdopendir`, which C++'s directory iterators use. `tests/unit/executor/test_reads.py` has cases for them.
