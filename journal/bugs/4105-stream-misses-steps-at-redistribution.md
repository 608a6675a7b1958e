# 4105: Stream misses steps at redistribution

State: open. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. A stream whose reader takes 0.3 s a step has no result at all, not even `skipped`, for 17 to 19 of 60 accepted steps after a redistribution, although the rank waits for the analysis and the stream has the other job's priority. The reader submits again only once it has read the old leg (client/captures/stream.py:67).

## Fix

None has landed.

## Test

`tests/known/cases/leads/stream_misses_steps_at_redistribution.py`, as an expected failure.
