# 5806: A restart silently follows a run with a mistaken `first_step`, though its time lies ten steps before that run's

State: fixed. Harm: wrong. Found by the tester `chains`, a model.

The choice of a parent that is described here has been [replaced](../stated-parents.md).

## How it showed

This is the story of 5671 with another first time. Production puts 1 at the steps and times 0 to 29. The next job goes on from there, but says `first_step=20`, and puts 100 at the times 30 to 39. The right restart at 30 first repeats the checkpoint's time, 29, or takes half a time step, to 29.5. Its sum is `ok` 1021 for 31, with `since=0` and no `reason` (G7, K6).
The manual says that the first time rules out a run "if it lies more than a time step before that run's checkpoint". Here it lies about ten before, and both earlier runs have even time steps. So this is not the open rest of 5322, in which the time fits both runs.

It showed in 4 of 4 runs, with a directory. The control, whose first time is 30, passes. **It is no regression:** f548b603 and b4ebbfcf fail too. With adaptive time steps of the usual length, the fix of 5322 does give a fresh start.

## Cause

From reading: `run_times.fit` takes `longest` from all paces of the run's ancestry, and one of those is the leap of 11 from the parent's step 19 to the mistaken run's step 20. That leap is one step longer than the mistake, so the true time is not contradicted, however large the mistake is.
`contenders._is_much_likelier` then raises no doubt, since a pace of 0 or a half is not `is_likely`.

## Fix

How far a restart's time may lie before the checkpoint is measured by the time steps within runs. The leap from one run to the next does not count.

## Test

`test_the_leap_of_a_run_with_a_stale_first_step_is_no_time_step` in `tests/unit/campaign/test_lineage.py`, and the tester's case.

## Cost

None is known.
