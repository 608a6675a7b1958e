# 10052: The engine gives a step without `time` its number, among true times

State: fixed. Harm: wrong. Found by the tester of clients and connectors, a model. 0.8.0 had it too.

## How it showed

A plain ADIOS2 code put `time` on every step but its first. The derivative was `ok` with 0.0099 in place of 1, and a time average weighed the invented interval for good.
A later step without `time` wiped the average, which then covered an invented interval.

## Cause

Each step without `time` took its number, whatever the other steps had.

## Fix

Once a step has had a time, one without gets NaN, which fails only the analyses that need a time. The first time after numbered steps counts as a clock that has gone back, so no interval reaches across.

## Test

`test_a_step_without_a_time_spoils_no_derivative_and_no_average` in `tests/cluster/engine/test_engine_outputs.py`.

## Cost

A restart whose first step has no `time` still begins its time averages again, and says so. Their `reason` speaks of a time that went back, and standard error names the cause.

## What did not work

Giving NaN to any step in which `time` is defined but not put would keep those averages. But a code that defines it, and puts it on another rank than 0 or never, would lose the numbers that it has had as times so far.
