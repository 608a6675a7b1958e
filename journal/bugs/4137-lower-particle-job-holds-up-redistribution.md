# 4137: Lower particle job holds up redistribution

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A slow lower-priority job on particles makes a top-priority alert skip 133 to 150 of 200 steps (about 30 s) at one redistribution. If the equally slow job reads a field, the alert skips at most 25. The rank leaves its leg only when no step is pending, and particle steps stay pending until the slow job has room (bridge/run/run_session.py:84). Nothing hangs, unlike in the known one.

## Cause

A rank leaves its leg only when no step is pending, and a tile that waits for a lower priority's room keeps its step pending.

## Fix

Once the rank has skipped a step after redistributing, it gives those tiles up, as it does when a higher priority needs their buffers. Their steps were not yet accepted. They fail for the lower job alone, with the reason. A rank that calls `wait_for_analysis` gives up nothing.

## Test

`test_the_backlog_of_a_lower_priority_does_not_hold_up_a_redistribution` in `tests/simulated/jobs/test_excess.py`.

## Cost

The lower job does not get those steps.
