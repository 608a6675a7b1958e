# 806: `array`, `peek` and a recipe's `results` ignore their timeout without the scheduler

State: fixed. Harm: promise. Found by the clients' tester.

## How it showed

With the scheduler killed, calls with `timeout=2` blocked for the client's whole timeout, and raised `ClusterError`. A new reader of a recipe got none of the results that a dict's reader got at once.

## Cause

All went through `Directory.ask`, which knew only the client's timeout. A recipe's reader insisted on a fresh answer before each run.

## Fix

They use the deadline of [617](617-capture-ignores-timeout.md). A recipe's reader asks the scheduler once, and then goes on with the runs that it knows of. It needs an answer only to conclude that there is no further run.

## Test

`test_a_calls_timeout_holds_while_the_scheduler_is_away` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

One more small question for each run that a reader opens.

## What did not work

Nothing else was tried.
