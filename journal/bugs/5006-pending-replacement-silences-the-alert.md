# 5006: Pending replacement silences the alert

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

While a replacement hangs as it compiles, the old top-priority alert rightly goes on, but the next `redistribute` ends it for good: `wait_for_analysis` blocks 31 s and returns True, and all 50 later steps are `accepted` with no result for the alert, which should have fired from step 61.

**How it shows.** 2 of 2, with no race in it; the control has one leg. The same root as 5002, but here the ranks wait, the job has the top priority, and the replacement came long before the redistribution. By the code, a replacement that is only slow loses the steps until it is ready, if that takes over 30 s or the ranks do not wait.

**Cause.** `propose` retires the old campaign as "replaced" at once (scheduler/jobs/recipes.py:123). Only active campaigns get a job in a new leg, and `may_return` brings the old one back only on a refusal (`_undo_replacement`).

Script: `5006_pending_replacement_silences_the_alert.py [control]` (50 s), with `core2_harness.py`.

## Cause

That of [5002](5002-replacing-after-redistribute-drops-steps.md). The hanging recipe also counted as due from the new leg's first step, so it held back the offers to its equals for 30 s. A hanging recipe that replaced nothing did that too.

## Fix

The incumbent goes on, and a recipe that has yet to start is not due: see [one record for each job](../one-record-for-each-job.md#replacements).

## Test

`test_a_recipe_that_never_compiles_costs_the_running_jobs_no_step_in_later_legs` in `tests/simulated/jobs/test_borders.py`.

## Cost

See the design's entry.
