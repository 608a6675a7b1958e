# 6281: Executors keep the results that they have packed

State: fixed. Harm: promise. Found by the suite, after the fix of 5787 had brought it in.

## How it showed

Beside twelve results of 18 MB, a worker with a limit of 500 MB used 785 MB.

## Cause

Each pickler gave its list of Pint's registries a function that referred to the pickler. That cycle kept all that had been pickled alive until the next garbage collection.

## Fix

The function refers to no pickler.

## Test

The tests of results of no declared size, in `tests/cluster/worker/test_large_results.py`.
