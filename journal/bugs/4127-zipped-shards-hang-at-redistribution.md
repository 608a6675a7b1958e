# 4127: Zipped shards hang at redistribution

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

streams.md's own example, `zip(upper, lower)` of two shards, hangs at the first redistribution until the run ends, and then ends with no error after step 7 of 108. Each shard rejoins only inside its own `next`, and the first waits there for the second (client/captures/stream.py:94-98).

## Fix

We first took this for cured by [3422](3422-a-streams-state-starts-afresh.md), after one passing run. It was not. [5755](5755-zipped-shards-stop-at-a-redistribution.md) has the fix.

## Test

That of 5755.
