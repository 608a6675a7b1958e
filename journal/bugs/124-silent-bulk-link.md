# 124: A silent bulk link stops all results

State: fixed. Harm: stops. Found by the core tester.

## How it showed

The packets of one rank's bulk link were dropped. Nothing noticed, and the status blamed the analysis.

## Cause

A rank counted as heard if either of its links was.

## Fix

A rank sends a heartbeat on its bulk link every 2 s. A primary that has had 6 s of heartbeats on the control link alone stops sending its own. The rank then complains and dials again, as for a silent control link.

## Test

`test_a_silent_bulk_link_is_replaced` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. In the case, steps were accepted again after 8 s.

## Cost

One more small message every 2 s from each rank, in a wake-up that it has anyway.

## What did not work

`TCP_USER_TIMEOUT` on the bulk link was not built. It also ends a link that the worker holds back on purpose, and sees nothing behind a proxy.
