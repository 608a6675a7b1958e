# 1722: A job waits for a recorder that was stopped while the scheduler was away

State: fixed. Harm: stops. Found by a tester of the campaigns' fixes.

## How it showed

The recorder got SIGTERM during a scheduler's restart. The job then waited for a recorder for good, and 55 of 78 steps were skipped.

## Cause

In the fix of [326](326-results-never-recorded.md), only the scheduler was told that the recording had ended, and only once.

## Fix

If the scheduler does not answer, the recorder tells every worker. The campaign names its recorder, and a worker keeps no results for one that it knows to have ended, in later runs too.
A worker that joins afterwards does not know, so an analysis that it coordinates waits as for a killed recorder, and its skips say so.

## Test

`test_a_job_goes_on_without_a_recorder_that_was_stopped_on_purpose` in `tests/cluster/campaign/test_absent_recorder.py`.

## Cost

None that was measured.

## What did not work

Waiting 30 s for the scheduler was built first. The tester's case still failed.
