# 114: A suspended analysis loses steps with no fault

State: partly fixed. Harm: lost. Known in 0.5.0, and shown on real processes by the record tester.

## How it showed

On lean memory one task took over 20 s as its run ended, and the next run had fewer ranks. When the task ended, two of its steps were `lost`. A rank with nothing to send had been told `accepted` for both.

## Cause

Lean memory has no room for a second copy of every step, and `close` does not wait for a suspended analysis. So some of its steps stay `pending`, with one copy. Two rules then dropped that copy.

- A worker dropped a piece whose work moved elsewhere, since the rank would send it again. But the rank had gone. That is the cause of [101](101-returned-worker-drops-last-copy.md) too.
- The scheduler dropped steps that every rank had left `pending`, to make room for the next run.

## Fix

No step is dropped any more. A single copy follows its work, and the second rule is gone, with the cursor's `dropped_from`.
The next run needs its room from somewhere else, so the copies that are made at `close` now leave room for a successor's lags as well as for its step.

A pause or a cut of the worker with a single copy lost it too, since nobody waited for one worker alone. A long check on real processes showed that.
A suspended pipeline now calls nothing lost while a worker is silent.

**What remains.** Where the workers have no room for second copies, `close` still reports those steps as undelivered. They are analysed when the task ends, unless their one worker crashes first.
The case demands that none is undelivered, so it still fails on that count.

## Test

Two tests in `tests/simulated/jobs/test_memory.py` asserted the loss. They now demand every step: `test_a_hung_analysis_keeps_its_pending_steps_beside_the_next_run`
and `test_the_next_run_has_room_beside_the_steps_of_a_hung_analysis`. `tests/simulated/priorities.py` allows no lost step either.
`test_a_suspended_analysis_waits_for_a_silent_worker_that_has_the_only_copy_of_a_pending_step` has the pause.

For what remains, `test_the_last_steps_of_a_hung_analysis_outlive_the_crash_of_a_worker` in `tests/simulated/jobs/test_memory.py` is expected to fail.

## Cost

In one of the first test's four forms, the next run's equal job now skips until the hung task ends. It has Halden's ratio of room to step, a lag, and a suspension during the run. See [515](515-hung-job-blocks-the-next-run.md).
A job with a lag may leave one more step `pending` at `close`.

## What did not work

| Option | Outcome |
|---|---|
| Only remove the dropping | The next run's job starved in all four forms, because `close` had spent its room on second copies. |
| A window so small that every step can be copied | Not built. At Halden's 6.5 GB, two copies of a step and its lag take four of 6.27 steps' room, and a successor takes two. That leaves a window of one step, so every failover would skip. |
| Make the copies at `close` out of the cover for a lost worker | Not built. The case would pass, but that loss would then overfill the others, and on many workers it frees next to nothing. |
| Go by the placement's list of absent workers | That changes only with the epoch, so a job never ended after the worker had died. The run state now says it. |
| Let `close` wait | Not built. It would hold the simulation for as long as the analysis hangs. |
