# 10501: The engine gives a restart's first step without `time` its number

State: fixed. Harm: wrong. Found by the tester of the fixes to losses, a model. It is what the fix of [10052](10052-the-engine-invents-a-time.md) leaves.

## How it showed

A code restarted with `FirstStep`, and put no `time` on its first output. That step's derivative was `ok` with 0.14 in place of 1, and its time average with 2.125 in place of 1.5. The average began again with the next step.
It takes `follows`, or a step number within 20 time steps of the true time. Otherwise the restart starts afresh, and says so.

## Cause

`OutputSeries._has_clock` knows only its own process. So the step's number stands in, although the states that it goes on from have true times.

## Fix

The engine cannot know the parent's clock, but each analysis knows the last time in its state. So a process whose first step has no time says that numbers stand in (`Rise.is_numbering`).
If a state's last time is not its step's number, that counts as a clock that has gone back: the derivative fails that step, and the time average begins again and says so. A code that never puts `time` goes on as before.

## Test

`test_a_restarts_first_step_without_a_time_goes_on_only_from_numbers` in `tests/cluster/engine/test_engine_outputs.py`. The tester's script has no wrong value any more.

## Cost

Such a restart loses its time averages, as it did before at its second step. A `Rise` has one more field.

## What did not work

These were weighed on paper. NaN for every restart's first step without a time would fail a step at each restart of a code that has no clock.
NaN only if `time` is defined misses the codes that define a variable as they first write it. It would also let the restart follow its only candidate without the check of its time.
Holding the step until the next one shows whether there is a clock would delay its alerts by a period.
