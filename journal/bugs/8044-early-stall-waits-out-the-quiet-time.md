# 8044: `--notify` tells of an early stall only after the quiet time

State: open. Harm: promise. Found by [the tester of notices](../testers/flux-notify-and-pools.md), a model.

## How it showed

A stall in the first 2 s of a run or leg was told only after the quiet time. The same tester noted that the ADIOS2 engine's errors before the first step miss the status.

## Cause

A stall is ten of the run's periods without a step. The period is known only after about 2 s of steps, and is measured anew in each leg.

## Fix

None was tried. A leg could begin with the period of the one before.

## Test

`test_a_stall_before_the_period_is_known_is_told_before_the_quiet_time_is_over` in `tests/unit/client/test_notices.py` is an expected failure. The engine's errors have none.
