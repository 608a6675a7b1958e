# 8204: A simulation crashes at its exit while the rank compiles a sum

State: fixed. Harm: stops. Found by the tester of the ranks, a model.

## How it showed

A C program closed cleanly, and died in LLVM during `exit`, in 18 of 20 runs.

## Cause

A daemon thread was compiling the loop for the array's strides while `exit` destroyed LLVM's static objects.

## Fix

No compiler enters a rank: [the sums are made after `put`](../sums-after-put.md), by an interpreter.

## Test

`tests/cluster/bridge/test_sums_in_the_simulation.py` runs a rank with a sum, and checks that its process maps no further code, from a file or in memory.

## Cost

See [the design](../sums-after-put.md#what-it-costs).
