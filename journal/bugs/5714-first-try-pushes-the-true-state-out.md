# 5714: With `time=`, three runs that forget `first_step` now push the true state out, if a short try came before it

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

Superseded: [the states of other lines of runs are no longer ranked](../places-for-states.md).

## How it showed

There is no directory. A try puts 3 steps, and production 0 to 9. Three batch jobs count from 0, with the times 10 to 19, 20 to 29 and 30 to 39. The right restart at step 10 finds production, but its state is gone (G7, K6). The manual and the cost of 5324 allow that only without `time=`.

It showed in 2 of 2 runs, and the control passes. **It is a regression: f548b603 and b4ebbfcf pass.** In one more run, five unnamed members had different time steps. The second could no longer restart, as it does on both old commits.

## Cause

From reading: `side_states._in_turn` gives the last place to the oldest namesake, whatever the times say. `_forgotten_origins` returns only the latest mistaken run's origin, which is the mistaken run before it, and does not follow that chain back.

## Fix

The fix of 5324 had caused this. Its place for the oldest run is undone, since it only traded one loss for another.

## Test

[A marked state is no longer pushed out](../places-for-states.md).
`test_runs_that_forget_their_first_step_get_only_the_places_that_are_left` in `tests/unit/campaign/test_side_states.py`.

Up to 0.7.0: `test_a_first_try_takes_no_place_from_the_true_run` in `tests/unit/campaign/test_lineage.py`, and the tester's case.

## Cost

The story of 5324 without times fails again.
