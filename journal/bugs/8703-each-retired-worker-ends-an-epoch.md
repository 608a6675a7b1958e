# 8703: Each retired worker ends another epoch

State: fixed. Harm: stops. Found by the tester of the limits, a model.

## How it showed

Retiring a rack of 64 workers took 15 to 40 epochs, and silenced an alert for 8 to 61 s.

## Cause

The scheduler sealed whenever a worker's link closed, even if that worker had handed everything over. Each seal began the other handovers again.

## Fix

A drained worker's leaving ends no epoch while another on the bench is still retiring. One epoch ends after the last.
At the full width that left four epochs, since the signals come over a second or so. So leavers are now [taken in batches](../batches.md) too.

## Test

`test_workers_that_retire_together_cost_two_epochs_however_far_apart_they_leave` in `tests/simulated/recovery/test_leaving.py`, and the rack that retires in `test_batches.py` beside it.

## Cost

The status lists a worker that has left until the last of its group has. Under a running job, a handover begins 1.5 to 3 s later.

## At the full width

[The runs on separate machines](../full-width.md#with-4096-ranks) have the figures after the fix, the worse ones too.
