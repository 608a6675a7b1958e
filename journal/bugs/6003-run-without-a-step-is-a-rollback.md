# 6003: A run without a step is still a rollback

State: fixed. Harm: lost. Found by a model, after 0.7.0.

## How it showed

A run with a wrong `first_step` redistributed, or closed before its recipe was compiled, and put nothing. The next restart followed it, and lost 20 steps from its state and its rows.

## Cause

Only a run of one leg that closed was excused, and the recorder did not save when a run without a job ended.

## Fix

A run's end is recorded, however it comes. One that has put no step in any leg is no candidate, and one without a result hides no row. See [the design](../stated-parents.md).

## Test

`test_a_run_that_has_put_no_step_displaces_nothing` in `tests/unit/campaign/test_parents.py`, and `test_a_run_without_a_step_displaces_nothing` in `tests/cluster/campaign/test_trials.py`.

## Cost

After a rollback the abandoned rows stay in view until its first result.
