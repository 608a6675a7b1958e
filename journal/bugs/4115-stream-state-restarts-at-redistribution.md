# 4115: Stream state restarts at redistribution

State: open. Harm: wrong. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A stream's state starts afresh at each redistribution: `client.stream({"mean": time_average(u)})` gives 14.5 at step 19 where a job with the same expression gives 9.5. Every step is there and `ok` with an empty `reason`, and only `since` changes. The manual says only that a stream misses steps. The reader submits a new job with no past (client/captures/stream.py:71, client/client.py:196). 0.6.0 has no streams.

## Fix

None has landed.

## Test

`tests/known/cases/clients/stream_state_restarts_at_redistribution.py`, as an expected failure.
