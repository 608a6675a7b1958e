# 4110: Short leg drops steps from a state

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. Ranks redistribute twice, 10 steps apart, and wait only the second time, while an alert runs at a higher priority than a recipe that takes 2 s to compile. The recipe gets no job in the short leg. Its 10 steps have no result at all, not even `skipped` (in the soak sometimes a false `ResultsMissed`). The state is then taken to have a gap, so its lags are thrown away: a scan of `x - x.lag(5)` leaves the next 5 accepted steps out for good (30 steps for 35). The leg is held for a recipe only if no higher job has started (scheduler/jobs/recipes.py:296), and steps without a job count as left out (scheduler/jobs/restore_sources.py:203-207). The known loss is only for a dict's first redistribution.

## Cause

A leg in which a job had no program left no trace for its readers, and looked like a gap to its state.

## Fix

Rule 1 of [one record for each job](../one-record-for-each-job.md): such a leg has a span, whose steps are `skipped`. `chains.over_gaps` carries the state across it with its lags.

## Test

`test_a_leg_that_ends_before_a_job_is_compiled_is_skipped_and_keeps_its_lags` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
