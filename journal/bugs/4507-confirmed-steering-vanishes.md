# 4507: A confirmed steering value vanishes

State: fixed. Harm: wrong. Found by the tester `core`, a model.

## How it showed

During a one-way cut, rank 0 read a heating of 10, 0 and then 10 for good, although the 0 had been confirmed.

## Cause

The request was answered once the root of the relay tree had the run state.

## Fix

Progress reports also carry the least serial of all workers, and the answer waits for that.

## Test

`tests/simulated/recovery/test_half_faults.py`

## Cost

A confirmation waits for up to a heartbeat at each level of the tree.
