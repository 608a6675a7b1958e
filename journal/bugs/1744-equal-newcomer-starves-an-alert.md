# 1744: A new job without room starves an alert of its priority

State: open. Harm: promise. Found by the tester of the cluster's new fixes. 0.5.0 refuses the new job of this case, and the alert keeps every step.

## How it showed

A low job hung with a backlog on two workers of 500 MB, and an alert ran above it. Then a job came at the alert's priority, which read one element a step and a static mesh of 96 MB.
It was admitted, and both it and the alert skipped 195 of the next 200 steps. Without the new job the alert got every step.

## Cause

A job is admitted as if the lower jobs' backlog would shrink (see [521](521-lower-priority-holds-back-higher.md)), but that of a hung job does not. Jobs of one priority share their verdicts, so the alert is refused with the new job.
The fix of [1741](1741-waiting-statics-starve-an-alert.md) leaves a waiting job out by itself only if it needs no elements.

## Fix

None yet. Cancel the hung job, or give the alert a priority of its own above the others.

## Test

`test_an_equal_job_that_needs_elements_costs_an_alert_no_step_either` in `tests/simulated/jobs/test_static_arrays.py` is expected to fail.
