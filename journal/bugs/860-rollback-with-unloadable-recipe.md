# 860: A rollback is forgotten if the recipe's file does not load

State: fixed. Harm: wrong. Found by the developer who fixed 311.

## How it showed

It was found by reading, as a relative of [311](311-refused-rollback-forgotten.md): with a syntax error in the file, the command exits before it has seen the run. The test shows the abandoned run's state being taken up without the fix.

## Cause

Only a submitted recipe had its runs noted.

## Fix

If the directory has a history and no job of its own is running, the command prints the error, waits for a run up to its `--timeout`, notes that run, and then exits with 1.

## Test

`test_a_rollback_whose_recipe_is_refused_is_written_down` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

Such a command exits up to 60 s later. A run that forms later than that is not noted.

## What did not work

Submitting a stand-in recipe that raises the error was rejected on paper, since it would stay on the cluster under the job's name.
