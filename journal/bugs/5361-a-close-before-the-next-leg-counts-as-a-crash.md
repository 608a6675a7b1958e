# 5361: Ranks that close while their next leg is held up count as vanished

State: fixed. Harm: wrong. It was a lead from an earlier fixer, a model. It has been shown in the simulator only.

## How it showed

The log was full or stalled for 60 s, across a `redistribute` and a `close`. `close` took 30 s, and the run ended as aborted: "rank 0 vanished". That was so in all 6 such stories, and in none without the redistribution.

## Cause

The scheduler had opened the next leg, and waited for the log. The ranks left their end markers in the old leg, and exited. The new leg then began without them, and knew only that their links had closed.

## Fix

Workers remember a rank's end marker for the whole run, and tell its next primary along with its closed link. Where that would declare the rank dead, it takes the marker over.

[Going ahead of the log](../ahead-of-the-log.md) cured the first story by itself, but not one in which a worker dies as the leg opens.

## Test

`test_ranks_that_leave_while_their_next_leg_waits_for_the_log_have_not_vanished` in `tests/simulated/recovery/test_ahead_of_the_log.py`.

## Cost

Such a run ends only after the rank timeout.
