# 4133: Stream reader grows with each leg

State: fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A stream's reader that keeps nothing grows by 5.8 MB at every redistribution, without bound, for a labelled field of 0.5 MB: 530 MB after 80 legs, against 67. Each leg adds a finalizer that keeps its subscription and compiled job until the stream dies (client/captures/stream.py:52). 0.6.0 has no streams.

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3422](3422-a-streams-state-starts-afresh.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3422. It has none of its own yet.
