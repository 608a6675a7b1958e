# 4216: Capture triggers again

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A condition that turned true once, at step 3, gives captures at 3, 10 and 20: one more at each restart. The trigger is no part of the state (worker/results/coordinator.py:280).

## Fix

None has landed.

## Test

`tests/known/cases/leads/capture_triggers_again.py`, as an expected failure.
