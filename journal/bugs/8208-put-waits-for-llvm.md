# 8208: `put` waits while LLVM is loaded

State: fixed. Harm: promise. Found by the tester of the ranks, a model.

## How it showed

An analyst's first mean made each rank open a library of 179 MB. From a slow disk, a put took 2.1 s.

## Cause

`ctypes` loads a library with the GIL held, and `put` needs the GIL.

## Fix

A rank loads nothing for a job: [the sums are made after `put`](../sums-after-put.md), by an interpreter that is part of the package. The case's longest put is now 3 ms.

## Test

`tests/cluster/bridge/test_sums_in_the_simulation.py` runs a rank with a sum, and checks that its process maps no further code, from a file or in memory.

## Cost

See [the design](../sums-after-put.md#what-it-costs).
