# 4136: Steer refused during redistribution

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`client.steer` raises "no simulation is running" in the middle of a run, for 10 of 133 calls, whenever a new leg opens during the call. The request names the leg, not the run (scheduler/jobs/requests.py:198, client/client.py:225).

## Cause

The scheduler compared the request's leg with the present one.

## Fix

Rule 5 of [one record for each job](../one-record-for-each-job.md): it compares whole runs.

## Test

`test_an_analyst_steers_while_legs_come_and_go` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
