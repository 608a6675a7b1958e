# 5563: A run that puts no step makes the next restart start afresh

State: fixed. Harm: lost. Found by the tester `campaigns`, a model.

The choice of a parent that is described here has been [replaced](../stated-parents.md).

## How it showed

Production puts steps 0 to 29. A run opens with `first_step=10`, waits for the analyses, and closes before its first `put`, as when the wrong checkpoint is noticed in time. The restart at 30 starts afresh, and all 30 earlier rows stay hidden. Both states that the reason offers are production's own (G7, K4).

It showed in 2 of 2 runs. The control, without that run, passes. b4ebbfcf went on from step 9, and left out 10 to 29, which the script accepts.

## Cause

From reading: `parents._rivalries` spares only an `unserved` rollback, "since it has added no step to any state". One that had a job but put no step has added none either, and yet makes an orphan.

## Fix

The fix of 5121 had caused this. A rollback that has put no step is followed, as one without a job is. The state goes on from before it, names the gap, and offers production's state to adopt, as in `b4ebbfcf`.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_run_that_has_put_no_step_displaces_nothing` in `tests/unit/campaign/test_parents.py`, and `test_a_run_without_a_step_displaces_nothing` in `tests/cluster/campaign/test_trials.py`.

Up to 0.7.0: `test_a_rollback_without_a_step_leaves_no_doubt` in `tests/unit/campaign/test_lineage.py`. A test of 5121 had demanded the fresh start for a trial of no steps, and now has one step.

## Cost

None.

## What it broke

That was the second form of 4218, whose entry has the repair.
