# 4527: A job that crashes each scheduler is never set aside

State: open. Harm: stops. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A job that crashes each scheduler only after it has recovered is never set aside, and an innocent newer job may be cancelled first (journal/leadership.md:79). From reading.

## Fix

None has landed.

## Test

`test_a_job_does_not_go_on_killing_schedulers_for_ever` in `tests/simulated/recovery/test_stand_ins.py`, as an expected failure. It passes if each crash comes before the recovery.
An innocent job is no longer cancelled: see [8027](8027-killed-schedulers-cancel-an-innocent-job.md).

## What did not work

Resetting the count of crashes only after a scheduler has run for a while was not built. The count also rises when an operator ends a scheduler, so four quick restarts would cancel a healthy job.
A fix first needs a way to set a job aside without cancelling it.

The test also kills each scheduler just as an operator or the kernel would, as soon as the cluster has recovered. `test_stand_ins_replace_each_other_and_give_way_to_a_scheduler_that_somebody_starts` does the same eight times to a healthy job, half a second later, and demands that nothing is lost.
No process can tell the two stories apart but by their length or pace, and a cancel loses accepted steps. So no count of crashes was added.

A suspect job is now set aside, which loses no accepted step. But a healthy job would then skip every step until somebody came, after four restarts of the scheduler at any distance in time.
The test kills each scheduler just when it has reset the count, so no rule for that reset passes it. Only a count that is never reset would.
