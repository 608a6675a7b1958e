# 1728: Another job ends the recorder's wait for its workers

State: fixed. Harm: lost. Found by a tester of the campaigns' fixes.

## How it showed

As in [1655](1655-recorder-takes-absence-for-final.md), but somebody submitted a job to the cluster that seemed empty. The recorder exited 1, and 20 of 150 rows were recorded. It takes the loss of the scheduler and of all workers at once.

## Cause

The recorder waits only while the cluster has no job at all. Beneath that, by the manual, old workers do not bring their jobs back to a cluster that has had a job of its own.

## Fix

A new scheduler reads in [the leadership log](../leadership.md) which workers served, and takes no job until they are back, dead or given up.

## Test

`test_a_recorder_waits_for_its_workers_and_no_other_job_takes_their_place` in `tests/cluster/campaign/test_absent_recorder.py`.

## Cost

A leftover contact file whose workers' machines are silent used to delay a new cluster by 40 s. That cluster now waits until they are given up, or the file is removed. After `tailrace stop` it waits for nobody.

## What did not work

The recorder was made to wait whenever the cluster lacked its own job. In the tester's case it still exited 1 with 20 rows, since its job was not listed again. That was undone, since it only delays the exit.
