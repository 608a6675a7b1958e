# 4138: Lower job has no results for whole legs

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A job with a slow state below an alert has no result at all, not even `skipped`, for steps 10 to 39 of 45, and nor has its quick stateless analysis. The manual admits that only for streams. A leg in which a job was not yet compiled leaves no results (scheduler/jobs/recipes.py:262, :296). Under load a job of the highest priority also lacked a run's last 33 steps, once.

## Fix

None has landed.

## Test

`tests/known/cases/clients/lower_job_has_no_results_for_whole_legs.py`, as an expected failure.
