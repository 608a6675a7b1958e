# 1051: A skipped step's reason may name a job of a lower priority

State: open. Harm: promise. Found by the simulator's seeds 2007044 and 2007050, and not shown on real processes.

## How it showed

A job's skipped steps said that a job of a lower priority was behind. In the first seed it was in truth suspended, and in the second it was itself behind. The skips were right, and only their reasons wrong.

## Cause

A step that is offered to nobody has one reason for all jobs: that of the latest refusal (`Admission._record`). That may come from a lower priority, or from a later step that the higher job does not ask for.

## Fix

None was tried. Each pipeline would need its own reasons for those steps too.

## Test

`test_a_step_that_no_job_gets_has_each_jobs_own_reason` in `tests/simulated/jobs/test_crowds.py` is expected to fail.
