# 4525: A worker that joins on a full disk stops every analysis

State: fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed

No step was accepted for as long as the contact file's disk stayed full.

## Cause

Reads of the log worked, so the epoch was sealed for an append that could not.

## Fix

A planned change first tries a write of one byte, and waits while that fails. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`tests/simulated/recovery/test_half_faults.py`

## Cost

The worker waits until there is room.
