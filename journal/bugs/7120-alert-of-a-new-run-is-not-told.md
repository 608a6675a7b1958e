# 7120: An alert that fires or fails from a new run's first step is not told, if it did so as the last run ended

State: fixed. Harm: promise. Found by the physics tester, a model.

## How it showed

A recipe's alert fired on a run's last step. In the next run, which began at step 0, it fired on every step, and `--notify` sent no `fired`. `--on-alert` has the same rule.
Likewise, an alert that failed on every step of two runs was `blind` only in the first.

## Cause

What had fired, and the count of steps without a value, were kept for the job and not for the run.

## Fix

Both are kept for each run, and so are the lasting troubles. A restart takes over what had fired only if that is known for the step before its first, as a replacement does.

## Test

`test_each_run_is_judged_by_itself` in `tests/cluster/cli/test_notify.py`.
