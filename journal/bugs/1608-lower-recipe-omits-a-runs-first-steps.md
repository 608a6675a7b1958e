# 1608: Beside an alert, a recipe omits the first steps of every run

State: fixed. Harm: lost. Found by the third core tester.

## How it showed

An alert ran at priority 1, beside a recipe that read 16 MB a rank and compiled 0.5 s later. After each restart that recipe had no row for the first 8 steps, though all were `accepted`. It counted 21 for 45, with no reason. 0.5.0 omitted 4.

## Cause

The alert's steps were promised at once, 8 ahead, since they need no buffer. A job cannot join more promised steps than it has room for, so the recipe's began after them.
One range said both which steps the ranks cut for it and which steps it has results for.

## Fix

A recipe now gets [offers of its own](../offers.md) for the steps that the alert was promised. The fix of 0.6.0, and its cost, were these:

- **Until a run's first put, a recipe that is being compiled is planned for as if it read all of every step.** The higher job's offers go as far ahead as they would beside such a job, so the recipe can join them all.
  If that plan is tight, only the first step is offered while `wait_for_analysis` waits for the recipe. See [1662](1662-lower-recipe-costs-the-second-step.md).
- **A recipe that came before the first put has a result for each step.** `Pipeline.since` now says from where the ranks cut for it. Earlier steps are `skipped`, with the reason that the recipe was not ready.

## Test

`tests/simulated/jobs/test_late_recipes.py`, also with the loss of a worker or the scheduler. `tests/cluster/campaign/test_starting.py` has the case on real processes. It first put as soon as the job was listed, and on a starved core that came before the rank had its contract in five of six runs. It now waits until the job is `running`, and passed twelve of twelve.

## Cost

A recipe that is ready only after the first put skips the steps that were promised by then, except for the last few. The higher job's offers do not wait for it any longer.
The plan knows the states that a recipe has kept, but not its lags or a new state. If those leave it too little room, it skips a run's first step or steps.
[2121](2121-late-recipes-steps-accepted-for-nobody.md) and [2122](2122-slow-lower-recipe-shortens-the-promises.md) are what remains.

## What did not work

The first fix offered only one step, and only for 2 s. A slower recipe still had no rows, and the alert could skip the second step.

Recalling the promised steps and offering them again was rejected on paper. A rank that put one in between would skip it for the alert too.
Holding the offers back until the recipe has started was rejected too, since a recipe may wait for its last run's job for a long time.
