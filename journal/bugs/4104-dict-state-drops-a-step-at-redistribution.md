# 4104: Dict state drops a step at redistribution

State: fixed. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. At its first `redistribute`, with `wait_for_analysis`, a dict's state drops an accepted step, and with it the burst that caused the rebalancing: the sum of changes is 18 for 1019, and `time_average(derivative(u))` is 1.0 for 56.6, `ok` with `since=0` from then on. A recipe is right. A dict is first compiled without keeping its lags as state (client/client.py:112).

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3421](3421-a-dicts-lags-warm-up-again.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3421. It has none of its own yet.
