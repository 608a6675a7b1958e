# 4139: Skipped steps after the last redistribution vanish

State: partly fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Steps that are skipped between a `redistribute` and a quick `close` get no result: 4 results for 7 steps, all `ok`, and `closed`. The end marker has the leg's end, not the rank's position (bridge/run/run_session.py:132).

## Cause

To its old leg a rank has stopped where it redistributed, since it had voted for the later steps. A closing rank asked for no next leg, so nothing had those steps.

## Fix

A rank that has put steps since it redistributed puts off its close until the next leg has formed, and closes there. Those steps are then that leg's, and `skipped`. They still get no result if the leg does not form within 5 s or half of `close`'s timeout, or if the simulation has failed.

## Test

`test_steps_between_a_redistribution_and_a_quick_close_are_reported_as_skipped` in `tests/simulated/jobs/test_borders.py`.

`test_steps_before_a_close_are_reported_as_skipped_although_their_leg_is_slow_to_form`, in the same file, is expected to fail. One rank's thread stalls for 8 s, and only 3 of 6 steps have results. It passes with a stall of 2 s.

A scheduler that was dead for 15 s or paused for 60 s did not show the bug. Nor did a stall of both ranks for 15 s, or a leadership log that was full for 20 s.
With the log full for 60 s, the run ended as aborted ("ranks 0, 1 vanished"), although both had called `close`. That was not looked into.
A later try did not show it: with the log full or over its quota for 20, 40 or 60 s from the redistribution on, all six steps had results, and the run was not aborted.

## Cost

Such a `close` takes as much longer as the leg needs to form, and 5 s at most.

## What did not work

We weighed two fixes for the rest, and built neither. A longer wait only moves the limit, and holds up the simulation for rows that have no value.
The end marker could carry the rank's true position. But the scheduler would then need a span for a leg that never formed, which dicts, readers and the recorder would all have to follow.
