# 1865: A trial call of a helper beside the recipe resets its state

State: open. Harm: lost. Found by the tester of the late fixes to saved states. 0.5.0 has it too.

## How it showed

A helper in the recipe's folder added up its own running time in a dict, and the recipe tried it once at its top. The unedited recipe started afresh in the next batch job, since "its definition has changed".
It goes on without the trial call, or if the workers import the helper from their own path.

## Cause

A helper beside the recipe travels as a copy, with the values that its variables have by then, and those enter the definition. The search for memos of [1454](1454-trial-call-still-resets-a-state.md) covers only modules that travel by name.

## Test

`test_a_trial_call_of_a_helper_beside_the_recipe_resets_no_state` in `tests/unit/campaign/test_needless_fresh_starts.py` is expected to fail with the trial call.
