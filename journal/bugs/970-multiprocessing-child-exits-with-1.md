# 970: A `multiprocessing` child of an analysis exits with status 1

State: fixed. Harm: promise. Found by the developer, while reading for bug 412.

## How it showed

On Python 3.11, a forked `multiprocessing.Process` that did nothing did not have the exit code 0.

## Cause

Tasks ran in the thread of a `ThreadPoolExecutor`. The pool's exit hook runs in the child too, where it tries to join the very thread that it runs in.

## Fix

Tasks run in a plain thread.

## Test

`test_a_child_ends_as_it_would_in_a_script[joined]` in `tests/cluster/worker/test_ordinary_process.py`, which fails without the fix.

## Cost

None.
