# 4136: Steer refused during redistribution

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`client.steer` raises "no simulation is running" in the middle of a run, for 10 of 133 calls, whenever a new leg opens during the call. The request names the leg, not the run (scheduler/jobs/requests.py:198, client/client.py:225).

## Fix

None has landed.

## Test

`tests/known/cases/clients/steer_refused_during_redistribution.py`, as an expected failure.
