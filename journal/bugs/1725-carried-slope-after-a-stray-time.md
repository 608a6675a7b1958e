# 1725: A carried derivative takes its slope against a stray time

State: fixed. Harm: wrong. Found by a tester of the campaigns' fixes.

## How it showed

With the times 1, 2, 3, 4, 4, 0, 7, the derivative of a mean gave 1.43 for 10 at the last step. Version 0.5.0 does the same.

## Cause

The fix of [874](874-derivative-after-a-stray-time.md) assumed that a step whose time goes back fails, and so carries nothing. But after a failed step it is a `warmup`, and is carried.

## Fix

The history of a carried time keeps one time more than its lag needs (`LagState.time_before`), and the derivative looks there. So it moves, and is saved, with the state.
A saved state that lacks the field is read as having none. The executor's own list of times served for this before, and a new executor lacked it.

## Test

`test_nor_is_a_carried_slope_taken_against_a_stray_time_that_fell_on_a_warmup` in `tests/unit/graph/test_rates.py`, and with a restart in `tests/simulated/jobs/test_stray_times.py`.

## Cost

None that was measured.

## What did not work

Failing every step whose time goes back, even on a warm-up, closed that gap. It was undone, since it cost an average a step at every new clock ([1977](1977-clock-reset-costs-an-average-two-steps.md)).
Carrying that time too was first rejected on paper, for fear of changing older states. That was wrong: it needs no new slot, only a field.
