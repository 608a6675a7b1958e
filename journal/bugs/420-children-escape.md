# 420: An analysis' children escape the limit, and outlive their job

State: fixed. Harm: promise. Found by the stress tester.

## How it showed

A function forked 8 children of 100 MB on a worker with a limit of 400 MB. They were not counted, and lived on after `cancel` and the worker's exit.

## Cause

The store measured the executor alone, and killed its children only when it gave a cause, such as a deadline. Nothing killed them if the store died.

## Fix

Each executor leads a process group. The store kills that group and all descendants whenever the executor ends, and the kernel kills the group when the store's pipe closes.
Twice a second a thread adds up the descendants' private memory, which counts as the executor's. If the executor has ever had a child, the thread also goes through the machine's processes for the members of its group, which has those whose parent has exited.

## Test

`test_the_memory_of_children_counts` and `test_children_end_with_their_job_and_with_their_worker` in `tests/cluster/worker/test_ordinary_process.py`. The case passes.

`test_the_memory_of_children_that_have_lost_their_parent_counts` there has six orphans of 100 MB each under a limit of 500 MB. It was an expected failure until the group was searched. The orphans now sleep until they are killed, and no longer for 6 s.

## Cost

Children can be over the limit for a second or two before they are killed. A daemon that leaves both its parent and the group is neither counted nor killed. That takes a call of `setsid`, whose purpose is to escape, and analyses are not sandboxed.

## What did not work

`psutil`'s `children()` reads every process of the machine, so the descendants come from `/proc/PID/task/*/children`. Making the executor a subreaper would keep orphans in sight, but nobody would reap them.
