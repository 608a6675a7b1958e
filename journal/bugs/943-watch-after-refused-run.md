# 943: `watch` ends with an old refusal

State: fixed. Harm: stops. Found by the operator tester.

## How it showed

Once a recipe had been refused for one run, `watch` exited with that refusal during every later run.

## Cause

It reads from the first retained run, and ended at the `JobRefused` that the stream raises there.

## Fix

It prints the refusal and reads on.

## Test

`test_watch_goes_past_a_run_for_which_the_recipe_was_refused` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
