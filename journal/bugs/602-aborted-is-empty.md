# 602: `job.aborted` is empty after an aborted run

State: partly fixed. Harm: wrong. Found by the clients' tester.

## How it showed

A rank closed with `failure="blew up"`. `job.aborted` was empty until some results had been read to their end, and stayed empty if the scheduler was down at that moment.

Already known: `sys.exit(1)` outside `with Bridge(...)` shows as a clean close.

## Cause

The property only returned what a reader had noted at its end. To note it, the reader asked a worker and the scheduler two more questions, and ignored any failure of those.

## Fix

The coordinator's answer that ends the results now says why the run was aborted, so a reader cannot get the one without the other. If no reader has reached the end, the property asks the coordinator. It raises `ClusterError` if none answers within the client's timeout. A recipe answers for its latest run, and no longer for the last one that it happened to have seen.

Python tells `atexit` handlers nothing of the status, so `bridge/exits.py` watches for the `SystemExit` that ends the script. From Python 3.12 on, `sys.monitoring` reports it as it leaves the main thread's outermost frame, however it was raised.
Python 3.11 lacks that. There the bridge puts a property in place of `SystemExit.code`, which notices when the interpreter itself reads the status. So an exit that the script catches never counts.
The built-in `sys.exit` of 3.11 makes no error unless something catches it, so the bridge wraps that too.

**Still open, on Python 3.11 only:** a `sys.exit` that was looked up before the bridge was made, as in `sys.exit(main())`.

## Test

`test_a_job_knows_that_its_run_was_aborted_unread_and_without_the_scheduler` in `tests/cluster/client/test_runs_and_outages.py`.

`test_a_rank_that_exits_with_an_error_code_outside_with_aborts_its_run` there has eight endings. On Python 3.11 that with the early `sys.exit` is expected to fail.

`test_a_rank_that_never_closes_still_hands_over_its_last_step` had asserted that `raise SystemExit(3)` is a clean end. It now expects the abort.

## Cost

A field in `Records`. Asking a job that runs costs a round trip to a worker, and so needs an open client. A Python rank takes one of the tool ids of `sys.monitoring`, or on 3.11 has its `sys.exit` and `SystemExit.code` wrapped.

## What did not work

The first version filled the field in only if the poll began at the end. A batch of records can reach the end too, so a reader that came late still heard nothing. The bug's case passed with that version, and the test did not.

On Python 3.11 the wrapped `sys.exit` at first raised a subclass that watched its own status. That missed `raise SystemExit(1)` and `exit(1)`.

We hoped that the property alone would see every exit. With `sys.exit(main())` it was never read: the interpreter carries the bare number to its end.

Wrapping `sys.exit` at `import tailrace` would come early enough for that form. But analysts import it too, and in a trial a function that used `from sys import exit` could then no longer be pickled.

Three more ways were rejected on paper. A trace function slows all of the solver's Python. The outermost frame's last instruction shows an exit, but not its status, and `sys.exit(main())` with 0 is common.
A C handler learns the status only after the interpreter is gone, so it could not send the end marker again after a failover, and a clean run could show as aborted.
