# 416: A large `ulimit -s` gets every job refused

State: fixed. Harm: stops. Found by the environment tester.

## How it showed

With `ulimit -s 2097152`, a sum of 8 numbers was refused.

## Cause

A new thread's stack has the size of that limit, and counts whole against `RLIMIT_DATA`. So the thread that runs the tasks could not start.

## Fix

That thread has a stack of 64 MiB, which is added to the limit. Python threads that an analysis starts have 8 MiB.

## Test

`test_a_large_stack_limit_takes_no_memory` in `tests/cluster/worker/test_ordinary_process.py`. The case passes.

## Cost

A task could not use more than 64 MiB of stack, until [bug 1106](1106-large-stack-frame-crashes.md). Threads that a C library starts still follow `ulimit -s`.
