# 5124: After the upgrade a lag still takes the new static array, and nothing says so

State: open. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

0.6.0 saved a scan of `derivative(u * w).sum(axis=1)`. The first restart after the upgrade numbered its cells the other way round, so the mass was the same. The scan was `ok` 84 for 0 from then on, with no `reason` (K4). campaigns.md says without exception that a lagged value has the static arrays of its own step. A state of 0.5.0 did the same in a random campaign. The control keeps the order, and passes.

## Cause

As the entry of 5001 says, formats 1 to 4 lack the static operands, so `earlier_or_present` takes the present ones. The old values cannot be had. But `_taken_on_trust` (scheduler/jobs/restore_sources.py), which names the other things that an earlier release did not record, does not name this one.

## Fix

None has landed.

## Test

`tests/known/cases/operator/upgrade_gives_a_lag_the_new_static_array.py`, as an expected failure.
