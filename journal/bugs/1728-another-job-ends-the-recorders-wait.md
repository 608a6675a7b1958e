# 1728: Another job ends the recorder's wait for its workers

State: open. Harm: lost. Found by a tester of the campaigns' fixes.

## How it showed

As in [1655](1655-recorder-takes-absence-for-final.md), but somebody submitted a job to the cluster that seemed empty. The recorder exited 1, and 20 of 150 rows were recorded. It takes the loss of the scheduler and of all workers at once.

## Cause

The recorder waits only while the cluster has no job at all. Beneath that, by the manual, old workers do not bring their jobs back to a cluster that has had a job of its own.

## Fix

None. It would have to be the scheduler's, which would merge two clusters' jobs.

## Test

`test_another_job_does_not_end_the_recorders_wait_for_its_workers` in `tests/cluster/campaign/test_absent_recorder.py` is expected to fail.

## Cost

None that was measured.

## What did not work

The recorder was made to wait whenever the cluster lacked its own job. In the tester's case it still exited 1 with 20 rows, since its job was not listed again. That was undone, since it only delays the exit.
