# 1104: A deadline fails steps that are well within it

State: fixed. Harm: lost. Found by the tester of the workers' fixes.

## How it showed

A step of 30 short stages on 10 workers took 1.3 s, and failed a deadline of 2 s. It came with the fix of bug 421.

## Cause

Work was counted in whole ticks, and a stage took the most that any worker had counted. Among many workers, some tick falls into nearly every stage.

## Fix

An executor counts fractions of a tick by its clock. Its store's count still bounds that, so a pause of the machine adds two ticks at most.

## Test

`test_a_tick_that_falls_into_a_short_task_does_not_count_whole` in `tests/cluster/worker/test_limits.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
