# 4127: Zipped shards hang at redistribution

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

streams.md's own example, `zip(upper, lower)` of two shards, hangs at the first redistribution until the run ends, and then ends with no error after step 7 of 108. Each shard rejoins only inside its own `next`, and the first waits there for the second (client/captures/stream.py:94-98).

## Fix

None has landed.

## Test

`tests/known/cases/clients/zipped_shards_hang_at_redistribution.py`, as an expected failure.
