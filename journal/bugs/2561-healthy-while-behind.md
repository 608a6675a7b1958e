# 2561: The cluster is `healthy` while an analysis falls behind

State: fixed. Harm: wrong. Found by a trial of the status and its advice.

## How it showed

An analysis took 0.3 s for steps that came every 0.1 s. The status was `healthy` when it was 26 and 53 steps behind.

## Cause

Only a skipped step counted as overload, and small steps are not skipped until 64 are waiting.

## Fix

A backlog counts too, and the status names its cause ([what is slow](../what-is-slow.md)).

## Test

`tests/unit/client/test_diagnosis.py`, and the test of a slow analysis in `tests/cluster/dashboard/test_dashboard.py`.

## Cost

The state is also `overloaded` while an analysis catches up after a fault.

## What did not work

See [what is slow](../what-is-slow.md).
