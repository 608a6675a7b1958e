# 1108: A job that always raises `MemoryError` makes its equals skip

State: fixed. Harm: stops. Found by the tester of the workers' fixes.

## How it showed

A job that asked for 80 GB on every step cost a healthy one 87 of 300 steps. It came with the fix of bug 414.

## Cause

Its executor was replaced after every step, which takes a tick.

## Fix

A process is replaced only if it has got through a step before, or is half full. Otherwise a new one would do no better.

## Test

`test_a_process_that_has_leaked_nothing_is_kept` in `tests/cluster/worker/test_limits.py`.

## Cost

A job that fails on every other step still gets a new process each time.

## What did not work

Nothing was tried in vain.
