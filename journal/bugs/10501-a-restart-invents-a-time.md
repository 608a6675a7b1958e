# 10501: The engine gives a restart's first step without `time` its number

State: open. Harm: wrong. Found by the tester of the fixes to losses, a model. It is what the fix of [10052](10052-the-engine-invents-a-time.md) leaves.

## How it showed

A code restarted with `FirstStep`, and put no `time` on its first output. That step's derivative was `ok` with 0.14 in place of 1, and its time average with 2.125 in place of 1.5. The average began again with the next step.
It takes `follows`, or a step number within 20 time steps of the true time. Otherwise the restart starts afresh, and says so.

## Cause

`OutputSeries._has_clock` knows only its own process. So the step's number stands in, although the states that it goes on from have true times.

## Fix

None was tried.

## Test

`tests/known/cases/restart_invents_a_time.py`.
