# 602: `job.aborted` is empty after an aborted run

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

A rank closed with `failure="blew up"`. `job.aborted` was empty until some results had been read to their end, and stayed empty if the scheduler was down at that moment.

Already known: `sys.exit(1)` outside `with Bridge(...)` shows as a clean close.

## Cause

The property only returned what a reader had noted at its end. To note it, the reader asked a worker and the scheduler two more questions, and ignored any failure of those.

## Fix

The coordinator's answer that ends the results now says why the run was aborted, so a reader cannot get the one without the other. If no reader has reached the end, the property asks the coordinator. It raises `ClusterError` if none answers within the client's timeout. A recipe answers for its latest run, and no longer for the last one that it happened to have seen.

Python tells `atexit` handlers nothing of the status. So a rank that exits with its bridge open no longer claims a clean end, and its run is `unconfirmed` ([endings](../endings.md)).

## Test

`test_a_job_knows_that_its_run_was_aborted_unread_and_without_the_scheduler` in `tests/cluster/client/test_runs_and_outages.py`.

`test_a_run_is_closed_only_if_its_rank_says_so` there has seven endings.

## Cost

A field in `Records`. Asking a job that runs costs a round trip to a worker, and so needs an open client. A Python simulation must close its bridge, or use `with`, for its run to count as closed.

## What did not work

The first version filled the field in only if the poll began at the end. A batch of records can reach the end too, so a reader that came late still heard nothing. The bug's case passed with that version, and the test did not.

Version 0.6.0 watched for `SystemExit`, by `sys.monitoring` or by patching that class and `sys.exit`. On Python 3.11 the wrapped `sys.exit` at first raised a subclass that watched its own status. That missed `raise SystemExit(1)` and `exit(1)`.

We hoped that the property alone would see every exit. With `sys.exit(main())` it was never read: the interpreter carries the bare number to its end.

Wrapping `sys.exit` at `import tailrace` would come early enough for that form. But analysts import it too, and in a trial a function that used `from sys import exit` could then no longer be pickled.

Three more ways were rejected on paper. A trace function slows all of the solver's Python. The outermost frame's last instruction shows an exit, but not its status, and `sys.exit(main())` with 0 is common.
A C handler learns the status only after the interpreter is gone, so it could not send the end marker again after a failover, and a clean run could show as aborted.
