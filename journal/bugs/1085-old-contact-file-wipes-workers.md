# 1085: An old copy of the contact file wipes a living cluster

State: fixed. Harm: lost. Found by the tester of the schedulers' fixes.

## How it showed

A run's folder was put back from a copy, with the file of a cluster that had long ended. Every worker erased its store, and the scheduler exited. All 30 accepted steps were lost. 0.5.0 passed.

## Cause

The fixes of [131](131-removed-contact-file-keeps-jobs.md) and 121 believed the file. Nobody asked whether the scheduler in it existed.

## Fix

Reading a file empties no worker. See [1081](1081-old-worker-erases-living-cluster.md). A scheduler gives way unasked only to a later one of its own cluster. Any other must answer. If that one's port refuses, the scheduler writes its file again. That caused [1142](1142-replaced-scheduler-wakes-during-a-restart.md), whose fix narrows the rule.

A copy of a *living* cluster's file would pass that test. So the file also says which path it was written to. Workers do not leave their scheduler for another cluster's file of another path, and the scheduler writes its own again.

## Test

`test_an_old_copy_of_a_contact_file_ends_nothing_and_is_replaced` and `test_a_copy_of_a_living_clusters_contact_file_takes_no_workers` in `tests/cluster/test_succession.py`. The case passes, with all 183 steps accepted and summed.

The test of two racing schedulers had played the race by copying another file. It now gives that copy the path that a racer would write.

## Cost

Workers leave their scheduler until the file is right again. If the machine in the old copy is silent, that lasts until the operator restores the file or restarts the scheduler. They keep their data meanwhile.

A worker that has no scheduler still follows a copy of a living cluster's file, and that cluster may dismiss it.

## What did not work

Writing the file again after silence was not built. Two schedulers that are cut off from each other would take it in turns.
