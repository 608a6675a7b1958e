# 4222: An adoption is ignored beside another run's later state

State: fixed. Harm: promise. Found by the tester `operator`, a model.

## How it showed

A member of a scan had `step-8-...` for its checkpoint 10, since step 9 had failed. Another member had `step-9-...`. Adopting the first did nothing: 21 since 10, for 57 since 0.

## Cause

Any state of the analysis with a later step was taken to show that the adoption was over, whichever run had made it.

## Fix

`adoption.is_spent` counts only the states of runs that could have adopted the named one, and, at another checkpoint than the state's own, those of the restart's ancestry.

## Test

`test_an_adoption_is_due_although_another_member_has_a_later_state_for_that_checkpoint` in `tests/unit/campaign/test_lineage.py`.
