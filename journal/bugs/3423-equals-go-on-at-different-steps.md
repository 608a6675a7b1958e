# 3423: Jobs of one priority skip different steps after a redistribution

State: fixed. Harm: promise. Found by the physicist tester.

## How it showed

Without `wait_for_analysis`, the first job that was ready in the new leg got steps that its equals skipped. Below a higher job, two equals could differ even if the ranks waited.

## Cause

Offers waited for an unready recipe only until the ranks had passed the first step, and only while no higher job had started.

## Fix

In a later leg that wait outlasts the first step. And a priority gets no offer while an equal or higher recipe is on its way (`Newcomers.holds_priority`). Both end after 30 s, as before.

## Test

`test_jobs_of_one_priority_skip_the_same_steps_if_the_ranks_do_not_wait`, both cases of which failed before.

## Cost

The quicker job skips the steps that the slower one does.
