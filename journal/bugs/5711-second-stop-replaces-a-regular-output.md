# 5711: Through the engine, two stops between the same outputs put an irregular output in a regular one's place

State: fixed. Harm: wrong. Found by the tester `restarts`, a model.

## How it showed

With `Interval=10`, a code writes 0, 10, 20 and stops at 25. Its restart repeats 25, and stops at 27. The next writes 27, 30, 40 and 50. A running sum ends at 145 for 150, `ok` and with no `reason`: it holds 25, and the output at 30 gets no result (G7, E4). The tests have this story only for a code that repeats no output. Two of 70 random chains had the same pattern, and one of those started afresh.

It showed in 2 of 2 runs, and the control passes. f548b603 fails too, and b4ebbfcf refuses such outputs.

## Cause

From reading: the second run takes its first output, 25, for the regular step 3, and 27 for step 4. `repeats._repeats_the_stop` then begins the third run at step 4. The first run's clock shows that 25 was a stop.

## Fix

A run that is too short to show the beat takes its first output for regular. If that output only repeated the last one of another run, its later outputs no longer move a restart past that step (`repeats._took_a_stop_for_regular`).

## Test

The story "two such stops that are repeated" in `tests/cluster/engine/test_engine_restarts.py`, and the tester's case.

## Cost

The short run itself still publishes both of its outputs, until the restart supersedes them.

## What did not work

The first build took any last output behind a checkpoint for a stop, and so lost 45 in the story "a stop soon after a rollback". The engine now reports every irregular output, and the stop must be among those.
