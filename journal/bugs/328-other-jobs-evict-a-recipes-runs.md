# 328: Other jobs push out a living recipe's earlier runs

State: fixed. Harm: lost. Found by the clients tester and the operator tester.

## How it showed

After 33 small jobs were tried and cancelled, a recipe's reader raised the same error for good, a new table silently lacked the first run, and a recorder that was behind exited.

## Cause

The cluster kept the last 32 stopped jobs, whoever they belonged to. A recipe's reader passed over a missing run with a warning, and could not leave one that vanished under it.

## Fix

Each active recipe, with those that it has replaced, keeps 32 stopped jobs of its own. For a run that is gone all the same, a reader raises `ResultsMissed` and goes on. The recorder marks those steps and goes on (see [302](302-replace-ends-recording.md)).

## Test

`tests/cluster/campaign/test_retention.py`.

## Cost

The placement can list 32 more stopped jobs for each active recipe.

## What did not work

Nothing else was tried.
