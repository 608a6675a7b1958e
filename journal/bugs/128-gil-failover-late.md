# 128: A failover is sometimes four steps late for a solver that holds the GIL

State: open. Harm: stops. Found by the developers of 0.5.0.

## How it showed

Results stopped for 98 s in one of five runs on a busy machine. See [the earlier account](../gil-failover.md).

## Cause

Not known. A rank gets one short turn in each `put`, and a busy machine can use that up before the rank has reached its new holders.

## Fix

None.

## Test

None. Five runs of the case side by side, at a load of about 35 on 32 cores, all had a longest gap of 25.0 or 25.1 s, which is one step. That is no proof of a cure.
No test is marked as expected to fail: the cause is not known, and the one showing took minutes and came by chance.
