# 8026: A job that is found by its name as the scheduler changes is called gone

State: open. Harm: stops. Found by [the generator](../one-generator.md).

## How it showed

A second program found a job whose submit was not yet confirmed. The scheduler was then lost, and the reader got "the cluster no longer retains job". The submit came again, and the job ran. See [7412](7412-the-generator-gives-up-on-an-unconfirmed-submit.md).

## Cause

A scheduler lists a job before the workers have it, so its successor may not know it. The reader takes a job that is not listed for one that has been forgotten.

## Fix

None was tried. The scheduler could list a job for others only once it is confirmed. Until then, ask for the job again.

## Test

`test_a_job_that_is_found_before_its_submit_is_confirmed_can_be_read` in `tests/simulated/jobs/test_found_by_name.py`, with the scheduler lost, is an expected failure.
