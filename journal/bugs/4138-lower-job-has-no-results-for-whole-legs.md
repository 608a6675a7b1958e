# 4138: Lower job has no results for whole legs

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A job with a slow state below an alert has no result at all, not even `skipped`, for steps 10 to 39 of 45, and nor has its quick stateless analysis. The manual admits that only for streams. A leg in which a job was not yet compiled leaves no results (scheduler/jobs/recipes.py:262, :296). Under load a job of the highest priority also lacked a run's last 33 steps, once.

## Cause

That of [4110](4110-short-leg-drops-steps-from-a-state.md). Here the job had no program because its state was still catching up.

## Fix

Rule 1 of [one record for each job](../one-record-for-each-job.md).

## Test

`test_a_leg_that_ends_before_a_job_is_compiled_is_skipped_and_keeps_its_lags` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
