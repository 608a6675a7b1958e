# 881: An exit handler from before `tailrace_open` finds its bridge closed

State: partly fixed. Harm: promise. Found by the clients' tester.

## How it showed

A C program registers a handler with `atexit`, and then opens its bridge. Every call in that handler fails with "the bridge is closed", so its last step is never put. The steps before it are delivered.

## Cause

Handlers run in reverse order, and the library registers its own in `tailrace_open`.

## Fix

The library's handler still closes the bridge, but no longer forgets its handle. So an earlier handler, or a C++ global's destructor, can call `tailrace_close`, and gets its totals and its receipts' verdicts.

A `put` from there still fails with "the bridge is closed". Register such a handler after `tailrace_open`.

## Test

`test_an_exit_handler_from_before_the_bridge_can_still_put` in `tests/cluster/bridge/test_native.py` is expected to fail. The test before it has the part that is fixed.

## What did not work

Registering the library's handler before `main` made it run last. A rank that used the bridge from its own handler then died of SIGSEGV.
By then the libraries that Python loaded have run their exit handlers, and the likely one is OpenSSL's, which the handshake needs. Every rank that exits without `close` would have run that risk.

Running the program's remaining handlers from the library's own, with `__cxa_finalize`, was rejected on paper. In a program that is not position-independent it runs OpenSSL's too.
And any fix has to close the bridge after the earlier handlers. One of those that calls `_exit`, or waits in `MPI_Finalize` for a rank that has died, would then cost the pending steps, which are delivered today.

The ending `unconfirmed` does not help. If the library's handler only handed over the pending steps and left the bridge open, nothing would send the end marker, and a clean exit would look like a crash.

Telling OpenSSL to register no exit handler was also rejected on paper. That call must come before Python loads it, and cannot reach a copy that is linked into Python. The loss at an earlier handler's `_exit` would remain.

Calling `__cxa_finalize` only in position-independent programs, after a handover of the pending steps, would avoid both the crash and that loss. It was not built.
The end marker would still wait for the program's handlers, so one that crashes or calls `_exit` would turn a run that is closed today into an aborted one.
