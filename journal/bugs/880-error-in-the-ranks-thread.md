# 880: An error in the rank's thread hangs `close`

State: fixed. Harm: stops. Found by reading the code, after a suspicion that the loop has no exception handler, and not seen on real processes.

## How it showed

With a planted `MemoryError` in each flush, nobody who waited on the bridge was woken again.

## Cause

The loop itself survives an error, and its ticks go on. But the error skipped the waking, and left a step that it had interrupted pending for good.

## Fix

The error is logged once, the step is given up, and the waiters are woken. The next tick tries again.

## Test

`test_an_error_in_the_bridges_thread_wakes_those_who_wait_and_is_logged_once` in `tests/unit/bridge/test_closing.py`.

## Cost

None.
