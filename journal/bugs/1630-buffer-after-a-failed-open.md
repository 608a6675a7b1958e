# 1630: After a failed open, `tailrace_wants` leads to a NULL buffer

State: fixed. Harm: stops. Found by the third tester of the clients.

## How it showed

`if (tailrace_wants(...))` was true, since the error is -1, and the write to `tailrace_buffer` crashed the simulation. The manual's Fortran fragment had no guard at all.

## Cause

Every call failed alike on a NULL bridge, though this one's answer is used as a flag.

## Fix

`tailrace_wants` is 0 on a NULL bridge, as it already was in Fortran. The manual's fragment asks it first. A program that writes to the buffer unasked, as the tester's Fortran case does, still crashes: a bridge that failed to open knows no block to make one for.

## Test

`test_a_bridge_that_failed_to_open_wants_nothing` in `tests/cluster/bridge/test_native.py`.

## Cost

None that was measured.

## What did not work

The manual's new fragment at first staged the buffer, which copies it.
