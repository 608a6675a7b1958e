# 5566: A lag reaches across a leg in which its analysis has failed

State: open. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

An analysis cannot be built for one leg, so steps 2 and 3 are `failed`. In the next leg, `x - x.lag(1)` of a ramp is 3 at step 4, as `ok`, where every true value is 1. language.md#time says that a failed step counts, and that such a lag is `warmup` (G7, X3). This is a relative of 5161.

It showed in 3 of 3 runs, and affects recipes and dicts. Other scripts showed it at a restart from a checkpoint in the failed leg. The control passes. On b4ebbfcf the recipe warmed up at step 4, and the dict gave -296.

## Cause

From reading: `transcripts.failing` stands in without a state, and the true state waits through `Span.left_out`, as for a leg that was skipped. So its coverage does not list the failed steps, which the fix of 5161 relies on.

## Fix

None has landed.

## Test

`tests/known/cases/leads/lag_passes_over_a_failed_leg.py`, as an expected failure.
