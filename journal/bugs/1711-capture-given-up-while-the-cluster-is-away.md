# 1711: The recorder gives a capture up while the cluster is away

State: fixed. Harm: lost. Found by the work on campaigns, by reading the code.

## How it showed

Only in a unit test. A capture whose save raised `ClusterError` was logged as not saved, and never tried again, although the cluster still held it.
That is raised if its workers are silent for the client's timeout, or if its job is absent for a moment as in [1655](1655-recorder-takes-absence-for-final.md).

## Cause

Every such error was taken for the capture's loss.

## Fix

Only `CaptureLost` for a job that is still listed gives a capture up. After any other such error it is tried again, as the rows are.

## Test

`test_a_capture_is_not_given_up_because_the_cluster_is_away` in `tests/unit/campaign/test_storage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
