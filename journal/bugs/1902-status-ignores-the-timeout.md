# 1902: `Client.status()` raises after 3 s, whatever the client's timeout

State: fixed. Harm: promise. Found by the fourth core tester.

## How it showed

A script that polled the status died of a short cut of its own link. `jobs()` waited that cut out, as the manual says of every call.

## Cause

`status` asks the scheduler only once, so that it can show the workers while the scheduler is away. If no worker answered either, it raised that first error.

## Fix

It then asks again, up to the client's timeout. The dashboard still does not wait, since it has to show the outage.

## Test

`test_the_status_waits_out_a_silent_cluster_as_other_calls_do` in `tests/cluster/client/test_runs_and_outages.py` fails without the fix. The tester's case passes.

## Cost

The error for a cluster that is gone for good comes only after the timeout.

## What did not work

Waiting for the scheduler alone gave [2123](2123-status-ignores-workers-that-are-back.md).
