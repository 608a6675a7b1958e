# 4127: Zipped shards hang at redistribution

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

streams.md's own example, `zip(upper, lower)` of two shards, hangs at the first redistribution until the run ends, and then ends with no error after step 7 of 108. Each shard rejoins only inside its own `next`, and the first waits there for the second (client/captures/stream.py:94-98).

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3422](3422-a-streams-state-starts-afresh.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3422. It has none of its own yet.
