# 4104: Dict state drops a step at redistribution

State: open. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. At its first `redistribute`, with `wait_for_analysis`, a dict's state drops an accepted step, and with it the burst that caused the rebalancing: the sum of changes is 18 for 1019, and `time_average(derivative(u))` is 1.0 for 56.6, `ok` with `since=0` from then on. A recipe is right. A dict is first compiled without keeping its lags as state (client/client.py:112).

## Fix

None has landed.

## Test

`tests/known/cases/leads/dict_state_drops_a_step_at_redistribution.py`, as an expected failure.
