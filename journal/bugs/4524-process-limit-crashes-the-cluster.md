# 4524: Process limit crashes the cluster

State: open. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Under a site's `ulimit -u` (256 here, for a scheduler and 3 workers), a lower-priority job of 40 plain means is not refused or failed, but kills workers with exit code 1, and in one run the scheduler and stand-ins with them. Executors take all of the user's threads, and only files are kept in reserve (worker/execution/starting.py:30). Every server starts a new thread every 2 s (net/locator.py:85, net/loops.py:80), and "can't start new thread" counts as a broken invariant (net/loops.py:119).

## Fix

None has landed.

## Test

`tests/known/cases/stress/process_limit_crashes_the_cluster.py`, as an expected failure.
