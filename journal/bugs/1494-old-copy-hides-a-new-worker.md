# 1494: Workers leave with the only state if one has an old copy of the contact file

State: fixed. Harm: lost. Found by the second tester of the fixes to membership. It is a form of [1045](1045-sigterm-while-the-scheduler-restarts.md).

## How it showed

The scheduler had been restarted on its port since the copy was made. After its next crash, old workers with SIGTERM exited with 0 and the recipe's only state, although a new worker waited.

## Cause

A note names the scheduler that is gone by its epoch, and the copy had an earlier one's.

## Fix

An old worker takes the later of the copy's epoch and its seal's. A new one takes the later of the copy's and that of the file beside which it writes. Both forms of the case pass.

## Test

The two cases with an old copy in `test_workers_wait_for_a_new_one_that_was_given_the_cluster_in_another_way`, in `tests/cluster/worker/test_leaving.py`, fail without the fix.

## Cost

A new worker reads the file once more.

## What did not work

Nothing else was tried.
