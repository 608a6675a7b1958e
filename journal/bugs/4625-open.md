# 4625: Steps without an alert are drawn as firing

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

After a recipe was replaced by one without its firing alert, and the alert was put back, the steps between were drawn as firing. The banner was green for a moment.

## Cause

Nothing told the panel that steps had passed between two jobs.

## Fix

The first result of a new job ends the stretch and leaves a gap, if both jobs would have asked for a step between. An analysis that returns is unknown until it has a value.

## Test

`test_steps_that_no_job_watched_are_not_drawn_as_firing` in `tests/cluster/dashboard/test_dashboard_legs.py`. The green moment was not reproduced, and has no test.

## Cost

None.
