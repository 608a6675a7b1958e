# 4524: Process limit crashes the cluster

State: fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Under a site's `ulimit -u` (256 here, for a scheduler and 3 workers), a lower-priority job of 40 plain means is not refused or failed, but kills workers with exit code 1, and in one run the scheduler and stand-ins with them. Executors take all of the user's threads, and only files are kept in reserve (worker/execution/starting.py:30). Every server starts a new thread every 2 s (net/locator.py:85, net/loops.py:80), and "can't start new thread" counts as a broken invariant (net/loops.py:119).

## Fix

A server keeps the threads that it has started, and has a few from its start (`net/threads.py`). If it can start no other, the work waits for one of those.

Executors still share what is left in the order in which they start. So one that has to be replaced while a lower job holds every thread cannot load, whatever its priority.

## Test

`tests/cluster/worker/test_thread_limit.py`.

## Cost

About five more idle threads in each server.
