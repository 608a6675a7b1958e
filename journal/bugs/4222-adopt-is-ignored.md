# 4222: Adopt is ignored

State: open. Harm: promise. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`--adopt` of a state that the `reason` itself offered is silently ignored, if that state's last step before the checkpoint was skipped or failed and any other run in the directory has a later one (`step-8-…` beside another member's `step-9-…`, restart at 10). The analysis starts afresh again (21 since 10 for 57 since 0) and offers the same state. `is_spent` counts the states of all runs (protocol/restarts/adoption.py:41). New since 0.6.0.

## Fix

None has landed.

## Test

`tests/known/cases/operator/adopt_is_ignored.py`, as an expected failure.
