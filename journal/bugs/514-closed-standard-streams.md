# 514: A rank without standard streams is aborted

State: fixed. Harm: stops. Found by the clients' tester.

## How it showed

A rank whose descriptors 0 to 2 were closed was aborted as its bridge closed.

## Cause

The event loop's descriptors took those numbers, and libuv asserts that it closes none of them.

## Fix

Closed standard streams are pointed at `/dev/null` before the background loop starts.

## Test

`test_a_rank_without_standard_streams_ends_well` in `tests/cluster/bridge/test_exits.py`.

## Cost

None.
