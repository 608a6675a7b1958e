# 4140: Peek timeout restarts at each redistribution

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`peek(x, timeout=3)` waits until the run ends (28 s) if legs are shorter than the timeout, since each leg gets the whole timeout anew (client/client.py:133-135).

## Cause

The peek was made again in each leg, with its whole timeout.

## Fix

One `Patience` serves all of its tries.

## Test

`test_a_peek_has_one_timeout_for_all_legs` in `tests/cluster/client/test_legs.py`.

## Cost

None.
