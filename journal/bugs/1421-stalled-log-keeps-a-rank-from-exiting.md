# 1421: A stalled log keeps a rank from exiting

State: fixed. Harm: stops. A tester saw it once, and the rank's developer reproduced it.

## How it showed

Rank 0's standard error was a full pipe. The rank put and closed normally, and then never exited. A scheduler did the same after SIGTERM.

## Cause

The log's thread (see [908](908-stalled-log-stops-cluster.md)) was blocked in a write, and held the handler's lock. `logging.shutdown` waits for that lock at exit.
Two lines that all roles share were also still logged from a rank's event loop.

## Fix

The thread polls a handler's stream for room before it takes any lock. A rank logs those two lines through the thread too.

The write can still block if another writer takes the room first, or if a record exceeds it, as a traceback of over 4 KiB may. A file on a hung file system always seems to have room.

## Test

`test_a_rank_exits_while_its_log_is_stalled` and `test_a_scheduler_exits_while_its_log_is_stalled` in `tests/unit/net/test_logs.py`. All four cases hung for their 60 s without the fix.

## Cost

Lines that are unwritten when the process exits are lost.

## What did not work

Freeing the handler's lock at exit was not built. The blocked write also holds the lock of `sys.stderr`, which Python flushes last.
