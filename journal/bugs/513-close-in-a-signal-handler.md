# 513: `close` in a signal handler deadlocks

State: fixed. Harm: stops. Found by the clients' tester.

## How it showed

A handler that closed the bridge hung for good if the signal came during `put`.

## Cause

Python runs the handler in the thread that holds the bridge's lock.

## Fix

The lock is re-entrant, and `close` releases it wholly while it waits. It gives up the step that was being copied, and names it as undelivered. Earlier steps are made safe as usual.
If the handler returns, the interrupted `put`, `wait_for_analysis` or `close` returns too.

## Test

`test_a_signal_handler_can_close_the_bridge_in_the_middle_of_a_put` in `tests/cluster/bridge/test_exits.py`.

## Cost

The interrupted step is `lost`, as after a `KeyboardInterrupt` in `put`.

## What did not work

Blocking signals during `put` was not built. It costs two system calls, and another thread may take the signal.
