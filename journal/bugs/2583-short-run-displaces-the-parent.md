# 2583: A restart goes on from a short run that had forgotten its `first_step`

State: fixed. Harm: wrong. Found by the record tester, with `python -m tests.promises.campaign DIRECTORY --seed 844351 --seconds 400`.

## How it showed

A restart at step 390 took its states from after step 17 of a mistaken run, although the true run had a checkpoint at 390. Its sums had 19 steps in place of 243, and all twelve later runs inherited that.
The results were `ok`, and only their first `reason` spoke of steps left out. The seed alone does not repeat it, since the steps at which runs are killed depend on timing.

## Cause

The time steps were uneven, so the true run's pace missed the restart's first time by half a step. The mistaken run's pace, carried on for 372 steps, hit it exactly.
An exact fit ruled out every run that merely differed. A run that had ended early could claim one, because the end of a run is not known if its cluster was killed.

## Fix

A run that is not known to have reached the step rules out none that is. If both remain, the restart follows neither, and names the states to adopt.
And a run that has itself put the restart's first step at that very time no longer counts as differing. That settles the case above for the true run.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_short_run_whose_pace_happens_to_fit_does_not_displace_one_that_reached_the_step` in `tests/unit/campaign/test_lineage.py`.

## Cost

Suppose that a member of a scan lost its cluster before its checkpoint was noted, and that another member reached that step at a time close by. Unless they have names, the first now starts afresh until its state is adopted.

## What did not work

Always preferring the run that reached the step was rejected on paper: it would mix those two members.
