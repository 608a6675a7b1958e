# 4520: A worker that retires on a full disk stops every analysis

State: fixed. Harm: stops. Found by the tester `leads`, a model.

## How it showed

No step was accepted for as long as the contact file's disk stayed full.

## Cause

Reads of the log worked, so the epoch was sealed for an append that could not. A retirement did not even ask whether the log was stalled.

## Fix

A planned change first tries a write of one byte, and waits while that fails. The scheduler sends the leaving worker heartbeats meanwhile, or that would hang up and so force a seal. The design is in [living-clusters-files.md](../living-clusters-files.md).

## Test

`test_a_change_of_workers_waits_for_room_in_the_log_and_results_go_on` in `tests/simulated/recovery/test_half_faults.py`. All four of its cases fail if a planned change seals without the trial write.

## Cost

The worker waits until there is room.

## What did not work

A trial write with each read of the log, every 2 s. It missed a change that came just after the disk had filled, as the case's does, and a healthy cluster never stopped writing.
