# 4502: An earlier cluster's log erases the cluster

State: fixed. Harm: lost. Found by the tester `backup`, a model.

## How it showed

After `tar x` of an earlier cluster's folder the scheduler exited, and the next one made all workers drop what they held.

## Cause

Any entry of another cluster counted as later.

## Fix

Epochs order all entries, and the log goes on behind older ones. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`tests/unit/scheduler/test_leadership_log.py`

## Cost

Epochs and the ids of runs are longer numbers.
