# 413: A forked child goes on as a second executor

State: fixed. Harm: stops. Found by the stress tester.

## How it showed

A function forked, and its child called `sys.exit`. All jobs of that priority then stopped.

## Cause

The runner catches `SystemExit` as a failed step. The child did so too, and then read and wrote the executor's socket.

## Fix

`children.end_if_forked` ends a child wherever it comes out of an analyst's code: where an exception is worded, after each task, and before anything is sent. It exits with the status that a script would have.

## Test

`test_a_child_ends_as_it_would_in_a_script` in `tests/cluster/worker/test_ordinary_process.py`, for a child that exits, raises or returns. The case passes.

## Cost

One `getpid` for each task.
