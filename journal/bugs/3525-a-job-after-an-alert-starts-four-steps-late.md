# 3525: A job that is submitted after an alert misses the run's first four steps

State: open. Harm: promise. Found by the case of bug 519. It came in after 0.6.0.

## How it showed

An alert was submitted as a dict, and then a dict of the same priority that reads 8 MB of each rank. Only then did the ranks call `wait_for_analysis`, and put their first step.
The second job began at step 4, where on 0.6.0 it begins at step 0. It began at step 0 with small blocks, in the other order, and as a recipe.

## Cause

The alert takes no slots on the ranks, so it is promised a run's first eight steps at once. The ranks have slots for four large steps, and a newcomer is invited to the last of its equals' steps that it has room for (`Round.invite`).
Giving it the first four would let it skip the next four in a burst of puts, which its equal gets. That would break guarantee 3, so it was left. The manual allows a job to begin after the steps that others have been promised.

Counting bytes in place of slots does not help: eight steps of 8 MB do not fit in 32 MiB, however they are counted.

## Test

`test_an_alert_and_a_large_job_that_are_submitted_before_the_first_step_both_get_it` in `tests/simulated/jobs/test_summaries.py`, as an expected failure. It passes in the other order.

## A later look

Promising any job only four first steps, wherever a rank could not hold eight whole ones, would cure it. Every alert on large blocks would then be able to skip in a first burst of puts, also where no second job comes. That is worse, so it was not built.
