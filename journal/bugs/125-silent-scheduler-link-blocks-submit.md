# 125: A silent link to one worker blocks every submit

State: fixed. Harm: stops. Found by the core tester.

## How it showed

The scheduler and one worker stopped hearing each other. Results flowed, but no job could start.

## Cause

The scheduler watched only the root of the relay tree, while a change of the jobs goes to each worker directly.

## Fix

If the workers take up no change for 7.5 s while one is due, the scheduler seals, and leaves out whoever does not answer.

## Test

`test_a_job_starts_although_one_worker_and_the_scheduler_do_not_hear_each_other` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. In the case, the job started after 9 s.

## Cost

None measured.

## What did not work

Heartbeats to every worker were not built, since the scheduler's traffic must not grow with them.
