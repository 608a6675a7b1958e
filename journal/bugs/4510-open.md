# 4510

State: open. Harm: hole. Found by a model that tested or read `b4ebbfcf`.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

The rest of 402. Whoever holds a `tcp://` port can forge a `Join` and block the run. 0.6.0's signing prevented that. From reading.

## Fix

None has landed.

## Test

None yet.
