# 5601: A running job's only capture is gone after 32 redistributions, and is never listed as dropped

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

R3, X3. No fault, and ample memory. A dict makes one capture of 192 bytes at step 2, and the rank then redistributes 34 times. `client.job(name).captures()` then has no capture, and `read` on the handle raises `CaptureLost`: "the cluster no longer retains the job". The job still runs, it has made no other capture, and no result lists this one in `dropped`.
reacting.md says that an analysis holds 16 captures and that only a further one drops the oldest. simulations.md says that "the captures of earlier legs stay", and limits only the results to 32 legs. A code that regrids every few steps loses a rare event within minutes.
It showed in 2 of 2 runs. The control, with 3 redistributions, passes.

## Cause

From reading: `JobTable.surplus_jobs` (scheduler/jobs/table.py) keeps a job's last 32 legs, whether or not an older one holds captures. `JobRegistry._forget_old_jobs` spares only those with states. `retained_attempts` has the same limit.

## Fix

The reading was right. A leg now stays while it holds a capture that no recorder has saved.
So that the legs cannot pile up, the captures before the last 32 legs become tenants ([4111](4111-redistribute-drops-the-only-capture.md)) once an analysis is at its limit of 16, or 128. Its next capture drops them, and lists them.

## Test

`test_a_capture_outlasts_any_number_of_legs_and_an_idle_client_finds_it` in `tests/cluster/client/test_legs.py`, and `test_the_captures_of_many_legs_are_held_or_listed_as_dropped_and_stay_few` in `tests/simulated/jobs/test_borders.py`.

## Cost

The cluster keeps about one more program for each such capture.
