# 4201: Restart is compiled for another branch

State: open. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After a trial with the full method under another simulation name, the production restart of an `"auto"` POD is compiled for the full method, and starts afresh beside its good sketch. The `reason` blames the shape, and offers nothing to adopt. The method is guessed from the latest state of any run (campaign/recipes.py:115).

## Fix

None has landed.

## Test

`tests/known/cases/leads/restart_is_compiled_for_another_branch.py`, as an expected failure.
