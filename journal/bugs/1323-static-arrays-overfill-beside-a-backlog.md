# 1323: Static arrays overfill the workers beside a backlog of their own run

State: open. Harm: promise. Found by the tester of the fixes to votes, copies and memory. 0.5.0 refuses the job of this case.

## How it showed

A slow job's backlog took about 440 MB on each of two workers with a limit of 1 GB. A second job then read a static mesh of 520 MB.
The ranks sent the mesh at once, though that job got no step, and a worker took 1,025 and 1,044 MB in two runs. Without the backlog it took 967 MB.

## Cause

A job is admitted if the plan has room for its static arrays and a step. The steps that were admitted under the larger budget stay until they are committed.
`statics_fit` in `scheduler/flow/leases.py` looks only for the jobs of earlier runs, as in [1103](1103-static-arrays-overfill-beside-draining-jobs.md).
The code before [1162](1162-late-jobs-wait-for-static-arrays.md)'s fix took 1,023 MB, so waiting for an offer is not enough either.

## Fix

None yet. The arrays should wait until the steps in progress fit in the new budget.

## Test

`test_a_static_array_waits_for_the_room_that_a_backlog_of_its_own_run_takes` in `tests/cluster/bridge/test_waiting_and_backlogs.py` is expected to fail.

## Cost

None yet.

## What did not work

Nothing was tried.
