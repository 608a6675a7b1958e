# 8506: A lower job's full disk keeps a safety alert out of new members

State: fixed. Harm: stops. Found by the tester of the pool, a model.

## How it showed

With the `--keep` disk full, a new member stayed `starting` with no remark, and an alert of a higher priority got 0 of 373 steps.

## Cause

A cluster was opened only once every job was ready or had failed, and a recorder waits for its disk without failing.

## Fix

A job that has neither started nor failed after the pool's 10 s of silence gets a remark, and no longer holds up a higher one that is ready.

## Test

`test_a_lower_job_that_waits_for_its_directory_keeps_no_higher_one_out` in `tests/cluster/pool/test_troubles.py`.

## Cost

Such a member's alert begins 10 s late. Its place is held until its parameters can be written.

## What did not work

Opening as soon as the highest job is ready needs no timeout, but would cost every lower job its first steps in every member. Reporting the recorder's own warning would miss a disk that hangs.
