# 5404: An analysis of `x[N:]` says that it starts afresh before its first step

State: fixed. Harm: promise. Found among the manual's rough edges, where earlier testers, all models, had left it.

## How it showed

After each redistribution or restart before step N, the client warned of a lost state, and the first result's `reason` said so too. No step was left out.

## Cause

`restore_source_of` asked whether the run began after step 0, and not whether the analysis had any earlier step.

## Fix

It asks the latter.

## Test

`test_an_analysis_whose_first_step_has_yet_to_come_does_not_say_that_it_lacks_a_state` in `tests/unit/campaign/test_identity.py`.

## Cost

None.
