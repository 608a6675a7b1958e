# 5566: A lag reaches across a leg in which its analysis has failed

State: fixed. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

An analysis cannot be built for one leg, so steps 2 and 3 are `failed`. In the next leg, `x - x.lag(1)` of a ramp is 3 at step 4, as `ok`, where every true value is 1. language.md#time says that a failed step counts, and that such a lag is `warmup` (G7, X3). This is a relative of 5161.

It showed in 3 of 3 runs, and affects recipes and dicts. Other scripts showed it at a restart from a checkpoint in the failed leg. The control passes. On b4ebbfcf the recipe warmed up at step 4, and the dict gave -296.

## Cause

From reading: `transcripts.failing` stands in without a state, and the true state waits through `Span.left_out`, as for a leg that was skipped. So its coverage does not list the failed steps, which the fix of 5161 relies on.

## Fix

The reading was right. A closed span now says from which step each analysis ran without its state (`Span.ran_from`). A state that is carried across that step lists it as failed, so its lags and windows fill up again. A restart at or before that step forgets this, as it does any failed step.
An analysis that was suspended for lack of room has only skipped steps, and its lags still reach across them.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_an_analysis_that_cannot_be_built_for_a_leg_keeps_its_state_but_no_lag` in `tests/cluster/client/test_rebuilt_jobs.py`.

Up to 0.7.0: `test_no_lag_reaches_across_a_leg_in_which_its_analysis_has_failed` in `tests/cluster/client/test_rebuilt_jobs.py`, for a recipe and a dict.

## Cost

After such a leg a lag warms up in full, even if the leg had a single step, or all of its steps were skipped.

## What did not work

We first meant to list the leg's first two steps. But the scheduler does not know which were skipped, and counting a skipped one would give `lag(2)` the wrong step.
