# 4115: Stream state restarts at redistribution

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A stream's state starts afresh at each redistribution: `client.stream({"mean": time_average(u)})` gives 14.5 at step 19 where a job with the same expression gives 9.5. Every step is there and `ok` with an empty `reason`, and only `since` changes. The manual says only that a stream misses steps. The reader submits a new job with no past (client/captures/stream.py:71, client/client.py:196). 0.6.0 has no streams.

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3422](3422-a-streams-state-starts-afresh.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3422. It has none of its own yet.
