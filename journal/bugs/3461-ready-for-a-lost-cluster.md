# 3461: `wait_for_analysis` trusts a cluster that is gone

State: fixed. Harm: promise. Found by a test of campaigns that failed now and then.

## How it showed

The only worker was killed, the scheduler was restarted, and a new worker got a job. `wait_for_analysis` returned true, but the next step stayed `pending`, and the job never got it.
A script with these steps showed it in 2 of 10 runs. In both, the rank was still in its old run, and knew that it had lost its holders.

## Cause

The old cluster had admitted the next steps before it died, and the call looked only at that. So it returned at once if the rank had yet to find the new cluster, for which it looks at growing intervals.

## Fix

A step does not count as admitted while the rank has lost its holders (`Rank.admitted`). The call then waits until they are back, or until the new cluster has admitted the step. The script passed 12 runs of 12.

## Test

`test_a_step_that_only_a_lost_cluster_has_admitted_does_not_end_the_wait_for_an_analysis` in `tests/unit/bridge/test_rank.py`.

## Cost

A simulation that makes the call before every step begins to wait as soon as both holders refuse it, or have been silent for 3 s. Before, it first put the steps that it had been promised.
