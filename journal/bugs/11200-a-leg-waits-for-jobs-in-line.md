# 11200: A leg waits 30 s for recipes that are in line behind an invited job

State: fixed. Harm: promise. Found by seed 930021 of [the generator](../one-generator.md), at `ceb5a862`.

## How it showed

After a restart, the ranks redistributed before the recipes had started, and a dict was submitted a second later. The next leg never formed within the story's two minutes, and the ranks were told that they waited for "the cluster to take up the new blocks".
Without further faults the wait is 30 s. The seed lost a scheduler more often than that, and each new one began the wait again.

## Cause

It is the rest of [7060](7060-an-invited-recipe-holds-a-leg.md). A leg lasts until its recipes have started in it, and ranks that have redistributed vote no more. So 7060 stopped waiting for a job that is invited.
But `Newcomers.next_in_line` takes on one job at a time, the highest first. While an invitation is open, no other job of that priority or below is started or invited, and `holds_leg` went on waiting for those.

## Fix

`Supervisor.holds_leg` waits only for a recipe above every job that is invited. The leg ends as it did after the 30 s, and the recipes start in the next. It costs nothing that we know of.

## Test

`test_a_leg_does_not_wait_for_a_recipe_that_is_in_line_behind_an_invited_job` in `tests/simulated/jobs/test_redistribution.py`. The seed passes too.

## A wrong guess

We thought that this might be the `wait_for_analysis` of 33 s that [a tester](../testers/0.9-record.md) saw on slow links. There a lower job with large states had yet to start in the *new* leg, and `wait_for_analysis` is meant to wait up to 30 s for that.
Another tester has since repeated it: see [11005](11005-ranks-wait-for-a-lower-jobs-backlog.md).
