# 6980: One slow step after each move calls for the next move

State: fixed. Harm: stops. Found by `tests.promises.campaign --seed 609506 --late-workers`, at a load of over 100.

## How it showed

A peek had no value in 60 s, because "analysis 'pod' of job 'chain' is behind, because it is catching up after a change of the placement".
The ranks' records show that the job's window never moved in that run, so the POD committed no step in 94 s. Nothing was lost.
Meanwhile the scheduler moved work seven times, 10 to 14 s apart, and called three of four equal workers slow. On that machine a peek took 10 to 18 s, and a save 20 s.

## Cause

A worker reports the better of its last two windows, so that one bad step counts for nothing. But a window in which the executor had no work repeated the one before.
A pipeline that is waiting for its first step after a move has just one sample on each worker, taken on full cores with cold caches. After two windows and the settling time, which is 10 to 11 s,
the unluckiest worker was called slow. The move began that step again, which gave the next single sample.

The log has no timings, so that much is inferred from the rhythm of the moves. A run with twelve busy loops on four cores did not bring the stall back. It did show such a move: one worker had 0.23 s for a step that took the others 0.0025 s.

## Fix

A window without work says nothing, so a timing always rests on two steps, or on one that does not end.

## Test

`test_one_step_is_no_timing_however_long_the_executor_then_waits_for_the_next` in `tests/unit/worker/test_step_timer.py`.

## Cost

A worker that is slow only for an analysis with rare steps is relieved after the second of those, and no longer after the first.
