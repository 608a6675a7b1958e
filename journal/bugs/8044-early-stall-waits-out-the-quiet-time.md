# 8044: `--notify` tells of an early stall only after the quiet time

State: partly fixed. Harm: promise. Found by [the tester of notices](../testers/flux-notify-and-pools.md), a model.

## How it showed

A stall in the first 2 s of a run or leg was told only after the quiet time. The same tester noted that the ADIOS2 engine's errors before the first step miss the status.

## Cause

A stall is ten of the run's periods without a step. The period is known only after about 2 s of steps, and is measured anew in each leg.

## Fix

The watcher keeps a run's latest period through its legs. Before there is one, it takes the time in which it has seen three or more steps come, which bounds their mean period from above.
A watcher that starts after such a stall has seen no step, and still waits for the quiet time. An earlier estimate by the workers would cure that, but the status also judges slow analyses by their period, and two steps are too few for it.
Nothing was tried for the engine's errors.

## Test

`test_a_stall_is_judged_by_the_steps_seen_while_the_cluster_knows_no_period` shows the fix. For the rest, `test_a_stall_before_the_period_is_known_is_told_before_the_quiet_time_is_over` in `tests/unit/client/test_notices.py` is an expected failure. The engine's errors have none.
