# 7412: The generator's analysts give up on a submit that a lost scheduler had listed

State: fixed. Harm: promise, in the checks alone. Found by [the generator](../one-generator.md), with seed 741023 and `--on legs replacements slow-starts priorities`.

## How it showed

The judge said that a recipe had no results for six accepted steps, and that a second reading had them. At first that looked like a reader which ends early with no error.

## Cause

The generator's analysts follow a recipe as soon as the scheduler lists it, which is before `submit` returns. That scheduler was replaced before it had confirmed the submit, and its successor did not know the recipe.
The readers got `ClusterError`, which the analysts take for a job that never starts. The client then sent the submit again, and the recipe ran.

## Fix

A reader that gets this error while its submit is still open waits for the submit, and reads again. The judge and the product are unchanged.

## Test

`test_the_analysts_read_a_recipe_whose_submit_a_lost_scheduler_had_listed` in `tests/simulated/test_generator.py` plays that seed.

## What is left

Another program that finds the job by its name in that moment gets the same error, which says that the cluster no longer retains the job. It has to ask for the job again.
