# 4520: A worker that retires on a full disk stops every analysis

State: partly fixed. Harm: stops. Found by the tester `leads`, a model.

## How it showed

No step was accepted for as long as the contact file's disk stayed full.

## Cause

Reads of the log worked, so the epoch was sealed for an append that could not. A retirement did not even ask whether the log was stalled.

## Fix

Each read tries a write, and the change waits while that fails. The scheduler sends the leaving worker heartbeats meanwhile, or that would hang up and so force a seal. A change in the 2 s after the disk has filled still stops the work. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`tests/simulated/recovery/test_half_faults.py`

## Cost

The worker waits until there is room.
