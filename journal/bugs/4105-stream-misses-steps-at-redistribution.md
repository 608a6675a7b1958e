# 4105: Stream misses steps at redistribution

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. A stream whose reader takes 0.3 s a step has no result at all, not even `skipped`, for 17 to 19 of 60 accepted steps after a redistribution, although the rank waits for the analysis and the stream has the other job's priority. The reader submits again only once it has read the old leg (client/captures/stream.py:67).

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3422](3422-a-streams-state-starts-afresh.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3422. It has none of its own yet.
