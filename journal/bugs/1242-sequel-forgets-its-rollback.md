# 1242: A rollback is forgotten with its first cluster

State: fixed. Harm: wrong. Found by the operations tester.

## How it showed

A simulation rolled back to step 10, and its cluster was replaced before any recorder had noted the run. On the next cluster the recipe went on from the abandoned run's state after step 19, and that run's rows stayed.

## Cause

A simulation that has outlived a cluster was noted from the step that it had reached. That is right only if its earlier part is in the history.

## Fix

Each run is noted with the name of rank 0's bridge, which stays the same from cluster to cluster. If the history has other runs, but none that says where this launch began, the run supersedes them from its `first_step`.
Its analyses say that the steps up to the present one are left out.

## Test

`test_a_rollback_counts_though_its_first_cluster_is_replaced_before_it_is_noted` in `tests/cluster/campaign/test_campaigns.py`. The test before it has the simulation that did not roll back.

## Cost

An optional field, `launch`, in each run of `states.json`. It is part of format 3.

## What did not work

Using the id of the ranks' previous run was rejected on paper. After two lost clusters that run may be unknown although the launch was noted, and the launch would supersede its own states.
