# 1241: A wrong `first_step` thins out the true state

State: fixed. Harm: lost. Found by the operations tester.

## How it showed

The room for states was in use, and a run began at step 29 or 300 in place of 30. Its saves deleted the state for step 30, although `time=` showed the mistake. The right restart then left steps out.

## Cause

Thinning spared only the states from before a run that counted from 0. After a lower first step the true state counted as rolled back, and after a higher one as old.

## Fix

For each run of the latest's ancestry, `lineage.true_origins` finds the last checkpoint before the run's first time. If that is for another step than the run's first, and the clock goes straight on from it, it neither counts nor goes.
For the latest run it stays even if the clock has a gap, which covers too high a step without `time=`. A run is saved as it forms, so nothing that it supersedes goes until it has a time or a state.

Without `time=`, too low a first step is just a rollback, as in [313](313-restart-follows-mistaken-run.md), and what it supersedes makes way first.

## Test

`test_a_wrong_first_step_does_not_thin_out_the_true_state` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

The directory may exceed its room by one checkpoint for each such run, and while the latest run is one that left steps out.

## What did not work

The first version spared every state that did not survive while the run had no time. An existing test showed that this kept a mistaken run's own states too.
