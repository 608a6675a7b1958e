# 4133: Stream reader grows with each leg

State: open. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A stream's reader that keeps nothing grows by 5.8 MB at every redistribution, without bound, for a labelled field of 0.5 MB: 530 MB after 80 legs, against 67. Each leg adds a finalizer that keeps its subscription and compiled job until the stream dies (client/captures/stream.py:52). 0.6.0 has no streams.

## Fix

None has landed.

## Test

`tests/known/cases/stress/stream_reader_grows_with_each_leg.py`, as an expected failure.
