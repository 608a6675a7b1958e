# 4128: Shard never hears that a reader left

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If one reader of a sharded stream leaves just after a redistribution, the other never gets `ClusterError`. It waits until the run ends (41 s), and then ends normally with 12 of 413 steps. The old leg's job is `finished`, and the new leg's gathering waits for the missing reader without limit (scheduler/jobs/holds.py:41, scheduler/jobs/gatherings.py:58).

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3422](3422-a-streams-state-starts-afresh.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3422. It has none of its own yet.
