# 4205: Failed first job spoils the upgrade

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If the first batch job after the upgrade ends before its simulation has put a step (it has yet to be compiled again, say), the second starts a 0.6.0 state afresh that the first would have resumed: 10 since step 10 for 55 since 0. It takes a helper on PYTHONPATH whose memo the recipe fills. `adopt` is offered. The first submit stores the recipe's text, and a stored text is taken to mean that the states are not 0.6.0's (cli/recipe_file.py:34).

## Fix

Whether states come from 0.6.0 is now judged by the states alone, and by the latest of each analysis, where it was the last of all. Which text 0.6.0 had last submitted is written into each stored text (`RecipeText.text_in_0_6`), so it outlives any number of failed batch jobs.

## Test

`test_after_an_upgrade_and_a_failed_job_just_those_states_go_on_that_mean_the_same` in `tests/cluster/campaign/test_recognition.py` resumes samples that 0.6.0 and `b4ebbfcf` wrote. It first submits to a cluster that gets no simulation. The analysis `remembered` is this bug.

## Cost

While a directory has an analysis whose latest state is that of 0.6.0, each submit runs the file up to twice more.

## What did not work

Just dropping the check for a stored text would have been wrong. A failed job with an edited recipe overwrites the digest in `recording.json`, and the edited text would then have passed for the one that 0.6.0 ran.

With the case passing, the test still lost the state, for a second reason. A text's digest now covers modules that are only looked up, and that of 0.6.0 did not, so one `import_module` anywhere made the recipe look edited. The digest is now made as 0.6.0 made it for this comparison.
