# 1725: A carried derivative takes its slope against a stray time

State: fixed. Harm: wrong. Found by a tester of the campaigns' fixes.

## How it showed

With the times 1, 2, 3, 4, 4, 0, 7, the derivative of a mean gave 1.43 for 10 at the last step. Version 0.5.0 does the same.

## Cause

The fix of [874](874-derivative-after-a-stray-time.md) assumed that a step whose time goes back fails, and so carries nothing. But after a failed step it is a `warmup`, and is carried.

## Fix

Where a derivative's times are carried, a step whose time goes back fails even if it has no slope yet. So no state holds a stray time, and none changes its format.

## Test

`test_no_slope_is_taken_against_a_stray_time_that_fell_on_a_warmup` in `tests/unit/campaign/test_carried_times.py` checks the values across a restart. `tests/simulated/jobs/test_stray_times.py` has moves and a restart.
Its expected failure asked that the step after the restart have no value. That step now has the slope against the last good step, so the test asks instead that the stray step fail.

## Cost

Such a step is `failed` where it was `warmup`.

## What did not work

The first fix gave a carried lag the time before its interval from the executor's own list, which a new executor lacks.
Carrying that time too was rejected on paper, since it would change the states that 0.5.0 saved.
