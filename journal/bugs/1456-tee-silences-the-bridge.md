# 1456: A rank says nothing if standard error has no descriptor

State: fixed. Harm: promise. Found by the second tester of analysts' code and of ranks. The fix of [1421](1421-stalled-log-keeps-a-rank-from-exiting.md) caused it, so no release has it.

## How it showed

`sys.stderr` was a tee whose `fileno` raised `NotImplementedError`. The log's thread died, and rank 0 never said why it skipped.

## Cause

The wait for room expected only three kinds of error.

## Fix

It passes over any error.

## Test

`test_a_stream_that_cannot_name_its_descriptor_gets_the_records` in `tests/unit/net/test_logs.py`, which fails without the fix.

## Cost

None.

## What did not work

Nothing else was tried.
