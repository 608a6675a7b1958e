# 1607: A replaced recipe's hung job outlives `cancel`

State: fixed. Harm: promise. Found by the third core tester.

## How it showed

A hung recipe was replaced, and the next run began. `tailrace cancel` then said that the name was cancelled, but the old job kept its steps' memory, and no command could reach it.

## Cause

A cancel took the recipe's own jobs, and the others of its name in the present run only.

## Fix

It also takes the unfinished jobs of the recipes that this one has gone on from.

## Test

`test_cancelling_a_recipe_also_ends_the_hung_job_that_it_replaced_in_an_earlier_run` in `tests/simulated/jobs/test_replacing.py`.

## Cost

None that was measured.

## What did not work

Cancelling every unfinished job of that name was rejected on paper. It would drop the accepted steps of an unrelated job of an earlier run.
