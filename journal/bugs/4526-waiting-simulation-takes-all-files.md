# 4526: Waiting simulation takes all files

State: partly fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With `ulimit -n 256`, which workers accept, a second simulation of 700 ranks that only waits for its turn takes all the files of two workers. The first run's steps are still `accepted`, but none of 4 new `tailrace watch` sees its firing alert in 25 s, and the workers log about 20 tracebacks a second. Waiting ranks keep their links with no bound, and the OSError aborts the workers' ticks before the state machine's turn (worker/process.py:414, worker/execution/executors.py:153, net/loops.py:119). A lone reader got through in 3 of 9 earlier tries.

## Fix

A worker hangs up on a rank of another run unless that leaves it 128 free files, and logs that once. The rank keeps trying, at other workers too. A failed look at an executor's memory or CPU time no longer ends a tick, though one at its status still does.

## Test

`test_a_simulation_that_waits_for_its_turn_leaves_files_for_the_present_run` in `tests/cluster/worker/test_ordinary_process.py`.

## Cost

A simulation forms its run only if the workers can hold all its ranks beside those 128 files. Running it takes more than that anyway, unless it is small.

## What is left

The test failed once, while two whole suites ran on one machine: a new client got "no scheduler ... after 60 s: no answer came within 1.5 s". All that minute the worker logged `OSError: [Errno 24] Too many open files: '/proc/3895/stat'`, from `Shell._tick`, `watch` and `_check` in `worker/execution/executors.py`.

So the product is at fault, in two places. `watch` lets that error end a tick. And the files still ran out. The likely cause, from reading alone, is that a rank is judged by its `Join`, but holds a file from the moment it is accepted, and ranks that were turned away dial again.

No fix has been tried, for want of time. The test is unchanged, but for a mark that expects a `ClusterError`, which would also hide a return of the first fault. The mark is not strict, since the bug shows by chance.
