# 4128: Shard never hears that a reader left

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If one reader of a sharded stream leaves just after a redistribution, the other never gets `ClusterError`. It waits until the run ends (41 s), and then ends normally with 12 of 413 steps. The old leg's job is `finished`, and the new leg's gathering waits for the missing reader without limit (scheduler/jobs/holds.py:41, scheduler/jobs/gatherings.py:58).

## Fix

None has landed.

## Test

`tests/known/cases/clients/shard_never_hears_that_a_reader_left.py`, as an expected failure.
