# 1051: A skipped step's reason may name a job of a lower priority

State: fixed. Harm: promise. Found by the simulator's seeds 2007044 and 2007050, and not shown on real processes.

## How it showed

A job's skipped steps said that a job of a lower priority was behind. In the first seed it was in truth suspended, and in the second it was itself behind. The skips were right, and only their reasons wrong.

## Cause

A step that was offered to nobody had one reason for all jobs: that of the latest refusal (`Admission._record`). That could come from a lower priority, or from a later step that the higher job did not ask for.

## Fix

Admission also remembers each pipeline's own latest refusal. When the ranks pass such a step, a pipeline above the priority that caused the run's reason gets its own in its cursor, as for a step that went to others.

## Test

`test_a_step_that_no_job_gets_has_each_jobs_own_reason` in `tests/simulated/jobs/test_crowds.py` has both seeds.

## What did not work

Giving every pipeline its own reason failed seed 2030237. A hung pipeline's `suspended` began too early there, probably because a cursor keeps only four reasons and merges older ones.

Writing the reason into the cursor at each refusal was not built. The step may still be offered later, and under overload every refusal would cost a run state.
