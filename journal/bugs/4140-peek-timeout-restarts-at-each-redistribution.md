# 4140: Peek timeout restarts at each redistribution

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`peek(x, timeout=3)` waits until the run ends (28 s) if legs are shorter than the timeout, since each leg gets the whole timeout anew (client/client.py:133-135).

## Fix

None has landed.

## Test

`tests/known/cases/clients/peek_timeout_restarts_at_each_redistribution.py`, as an expected failure.
