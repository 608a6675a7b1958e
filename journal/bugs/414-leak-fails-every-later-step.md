# 414: A leak fails every later step

State: fixed. Harm: stops. Found by the stress tester.

## How it showed

An analysis leaked 10 MB a step. Once its process was full, every step failed.

## Cause

A `MemoryError` is an ordinary exception, so the full process lived on.

## Fix

An executor whose task has run out of memory, threads or files finishes that step as `failed`, and exits. The store starts another, as it does after a crash.

## Test

`test_a_process_that_a_leak_has_filled_is_replaced` in `tests/cluster/worker/test_ordinary_process.py`. In the case one step in 23 now fails.

## Cost

An analysis that is too large on every step gets a new process each time, which takes up to a tick and the loading of its program. A library that reports a shortage by an exception of its own, with no such cause, is not recognised.

## What did not work

Two designs were dropped on paper. Exiting before the report would give the step a second try, but would lose the `MemoryError` and its line. Replacing only a process that is half full misses a small leak under a large task.
