# 4205: Failed first job spoils the upgrade

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If the first batch job after the upgrade ends before its simulation has put a step (it has yet to be compiled again, say), the second starts a 0.6.0 state afresh that the first would have resumed: 10 since step 10 for 55 since 0. It takes a helper on PYTHONPATH whose memo the recipe fills. `adopt` is offered. The first submit stores the recipe's text, and a stored text is taken to mean that the states are not 0.6.0's (cli/recipe_file.py:34).

## Fix

None has landed.

## Test

`tests/known/cases/operator/failed_first_job_spoils_the_upgrade.py`, as an expected failure.
