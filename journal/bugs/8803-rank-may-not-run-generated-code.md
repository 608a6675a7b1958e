# 8803: A rank that may not run generated code never serves a mean

State: fixed. Harm: stops. Found by the tester of outside environments, a model.

## How it showed

Under `PR_SET_MDWE`, a mean had 100 of 100 steps skipped, with the cluster `healthy`.

## Cause

The rank could not make its compiled kernel executable, and tried again for ever.

## Fix

A rank runs no generated code: [the sums are made after `put`](../sums-after-put.md). Workers still do, and there the analysis fails with the cause.

## Test

`tests/cluster/bridge/test_sums_in_the_simulation.py` runs a rank with a sum, and checks that its process maps no further code, from a file or in memory.

## Cost

See [the design](../sums-after-put.md#what-it-costs).
