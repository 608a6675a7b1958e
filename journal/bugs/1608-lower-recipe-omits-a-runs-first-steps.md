# 1608: Beside an alert, a recipe omits the first steps of every run

State: partly fixed. Harm: lost. Found by the third core tester.

## How it showed

An alert ran at priority 1, beside a recipe that read 16 MB a rank and compiled 0.5 s later. After each restart that recipe had no row for the first 8 steps, though all were `accepted`. It counted 21 for 45, with no reason. 0.5.0 omitted 4.

## Cause

The alert's steps were promised at once, 8 ahead, since they need no buffer. A job cannot join more promised steps than it has room for, so the recipe's began after them.
Its state was chosen before that was known, and was judged against the run's first step.

## Fix

While `wait_for_analysis` still waits for a recipe, only the first step is offered. Every job has room for one.

The state is chosen after the job has been planned, and judged against the step at which it really begins. So a recipe that takes longer than that wait says which steps it leaves out. It still has no rows for them.

## Test

`test_a_late_recipe_says_which_steps_were_promised_without_it` in `tests/cluster/campaign/test_two_priorities.py`, and `test_the_first_step_waits_for_no_recipe_of_a_lower_priority` in `tests/unit/scheduler/test_admission.py`. That one expected two offers at once, which is now [1662](1662-lower-recipe-costs-the-second-step.md)'s expected failure.
The test that the late recipe has a row for each step is expected to fail.

## Cost

A simulation that does not call `wait_for_analysis` gets the offer of its second step only once it has put its first, for the first 2 s and only while a recipe is compiled.

## What did not work

Reporting the cut-off steps as `skipped` was rejected on paper. The ranks learn a job's steps from the same range, and would cut larger pieces for steps that were promised without it.
