# 420: An analysis' children escape the limit, and outlive their job

State: partly fixed. Harm: promise. Found by the stress tester.

## How it showed

A function forked 8 children of 100 MB on a worker with a limit of 400 MB. They were not counted, and lived on after `cancel` and the worker's exit.

## Cause

The store measured the executor alone, and killed its children only when it gave a cause, such as a deadline. Nothing killed them if the store died.

## Fix

Each executor leads a process group. The store kills that group and all descendants whenever the executor ends, and the kernel kills the group when the store's pipe closes.
Twice a second a thread adds up the descendants' private memory, which counts as the executor's.

## Test

`test_the_memory_of_children_counts` and `test_children_end_with_their_job_and_with_their_worker` in `tests/cluster/worker/test_ordinary_process.py`. The case passes.

For what remains, `test_the_memory_of_children_that_have_lost_their_parent_counts` in `tests/cluster/worker/test_ordinary_process.py` is expected to fail.
Six orphans of 100 MB each outlast a limit of 500 MB in it.

## Cost

Children can be over the limit for a second or two before they are killed. The memory of one that has lost its parent is not counted, and one that has also left the group is not killed.

## What did not work

`psutil`'s `children()` reads every process of the machine, so the descendants come from `/proc/PID/task/*/children`. Making the executor a subreaper would keep orphans in sight, but nobody would reap them.
