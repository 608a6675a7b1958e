# 8515: `cluster-lost` is sent for a member that closed normally

State: fixed. Harm: promise. Found by the tester of the pool, a model.

## How it showed

While a watch's output was read slowly, `closed` and then `cluster-lost` came for one run.

## Cause

The notifier went on looking at a cluster that the pool had stopped.

## Fix

A silent cluster is not lost if the member's report says that the pool has ended it, and no later run is open.

## Test

`test_a_cluster_that_its_pool_has_ended_is_not_lost` in `tests/unit/client/test_firings.py`.

## Cost

None.
