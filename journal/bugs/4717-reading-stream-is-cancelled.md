# 4717: Reading stream is cancelled

State: open. Harm: stops. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A stream's reader that cannot reach the scheduler for 40 s is cancelled after 30 s, although it reads and confirms every step on time: about 71 of 110 steps, then `ClusterError`. Only its hold at the scheduler counts (scheduler/jobs/holds.py:39).

## Fix

None has landed.

## Test

`tests/known/cases/leads/reading_stream_is_cancelled.py`, as an expected failure.
