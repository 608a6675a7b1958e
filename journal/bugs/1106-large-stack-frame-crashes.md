# 1106: Compiled code with a large automatic array crashes

State: fixed. Harm: lost. Found by the tester of the workers' fixes.

## How it showed

Under `ulimit -s 262144`, an array of 100 MB on the stack ended every step with SIGSEGV. It came with the fix of bug 416.

## Cause

That fix gave the tasks a stack of 64 MiB, whatever the site allows.

## Fix

Their stack follows `ulimit -s` up to 4 GiB. It is added to the process' limit, so it takes no room from the heap.

## Test

`test_a_task_gets_the_stack_that_the_site_allows` in `tests/cluster/worker/test_limits.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
