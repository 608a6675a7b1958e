# 4216: A capture triggers again at each restart

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

A condition turned true at step 3 and stayed so. With restarts at 10 and 20, there were captures at 3, 10 and 20.

## Cause

Only the coordinator knew the condition's latest value, and each run has a new one.

## Fix

The analysis carries that value as a one-byte lag (`Onset` in `graph/ir/history.py`), also if its other lags are too large to go on. So it is saved, rolled back and handed to a replacement like any state. Unlike a lag it needs no warm-up: without a past the condition counts as having been false. That is so after an edit, after a gap, and for a state of formats 1 to 4.

## Test

`test_a_condition_that_stays_true_captures_once_through_restarts` in `tests/cluster/campaign/test_coverage.py`.

## Cost

Every capture now has state, so each of its steps is settled after the one before, and each checkpoint has a small folder for it. That was not timed.

## What did not work

Handing the old coordinator's flag to the next job was rejected on paper. The old job may still have steps to analyse when the new one is made, and a stale "true" would lose a capture. Waiting for it would have repeated all that states already do.
