# 1744: A new job without room starves an alert of its priority

State: fixed. Harm: promise. Found by the tester of the cluster's new fixes. 0.5.0 refuses the new job of this case, and the alert keeps every step.

## How it showed

A low job hung with a backlog on two workers of 500 MB, and an alert ran above it. Then a job came at the alert's priority, which read one element a step and a static mesh of 96 MB.
It was admitted, and both it and the alert skipped 195 of the next 200 steps. Without the new job the alert got every step.

## Cause

A job is admitted as if the lower jobs' backlog would shrink (see [521](521-lower-priority-holds-back-higher.md)), but that of a hung job does not. Jobs of one priority share their verdicts, so the alert is refused with the new job.
The fix of [1741](1741-waiting-statics-starve-an-alert.md) left a waiting job out by itself only if it needed no elements.

## Fix

What the new job reads no longer matters, but who holds the room does. If a lower or hung job holds steps, of this run or an earlier one, the job that waits for its static arrays skips by itself.
Otherwise its whole priority skips with it, as under any overload.

A new job whose static arrays fit, but whose steps do not, still takes its equals along. That is [2041](2041-equal-without-room-starves-an-alert.md).

## Test

`test_its_wait_costs_an_alert_no_step` in `tests/simulated/jobs/test_static_arrays.py`, and `test_a_job_that_awaits_its_static_arrays_skips_alone_only_for_a_lower_one` in `tests/unit/scheduler/test_admission.py`.

## Cost

The exception to guarantee 3 stays, but only where guarantee 6 needs it. The lower job's accepted steps must stay, so the new job gets none. The alert must then either skip for a lower job, or get steps that its equal skips.
A simulation that waits for its analyses then runs on beside the alert, while the new job skips.

## What did not work

Two ways to remove the exception were rejected on paper.

- Not starting the job until it has room would only hide the skips. It would miss the same steps, with no row and no reason.
- Refusing it would also refuse it beside a backlog that is gone a second later, and a recipe for a whole run. A hang is not known for 20 s.
