# 4218: A short trial displaces the production run

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

The choice of a parent that is described here has been [replaced](../stated-parents.md).

## How it showed

Production ran to step 39. A trial put the steps 10 to 12, or none, and closed. The restart at 40 followed the trial: 3159 for 861.

## Cause

A run's recorded end was only ever a lower bound, since its cluster may have been killed. So any rollback might have reached step 40, and hid the run that it had superseded.

## Fix

The trial and production are [rivals](../parent-runs.md#a-trial-or-a-rollback), however the trial has ended. Unless the name or the time decides, the restart starts afresh, and names both states to adopt.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`, and `test_the_analyst_chooses_between_a_short_rollback_and_the_run_that_came_further` in `tests/cluster/campaign/test_trials.py`.

Up to 0.7.0: `test_a_trial_cannot_be_told_from_a_rollback_that_went_on_unrecorded` and the tests after it in `tests/unit/campaign/test_lineage.py`, and the first test of `tests/cluster/campaign/test_trials.py`.

A reviewer, a model, took out the rivals: the first test's 8 forms then followed the trial, and the cluster test's 4 were offered only one of the two states.

## What did not work

The first fix recorded whether a run's ranks had said where they stop, and took such a run for a trial. That left killed trials as they were, and caused [5121](5121-rollback-is-taken-for-a-trial.md).

The fix of 5563 then brought back the form with no step, and only a rerun of all cases showed that. A run that its ranks close before its first step is now dismissed, so production goes on whole.
One that is killed there may have gone on unrecorded, and is still followed with a gap. `test_a_run_without_a_step_is_a_rollback_only_if_it_was_not_closed` has both.
A rollback that comes after such a closed run, and is wholly unrecorded, now leaves no hint. Nor would it without that run.
