# 908: A stalled log stops the cluster

State: fixed. Harm: stops. Found by the core tester.

## How it showed

The scheduler's standard error took no more bytes. At the next failover its event loop blocked, and 0 of 95 steps were accepted.

## Cause

The scheduler, the workers and rank 0 wrote their logs from their event loops.

## Fix

They hand records to a thread (`net/logs.py`). It lives only while there is something to write, so a rank normally still has two.

## Test

`tests/unit/net/test_logs.py`. In the case, 94 of 94 steps were accepted.

## Cost

During a stall only the latest 10,000 records are kept.
