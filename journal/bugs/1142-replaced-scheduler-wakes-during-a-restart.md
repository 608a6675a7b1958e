# 1142: A replaced scheduler wakes during a restart, and empties the new cluster

State: open. Harm: lost. Found by the tester of dismissal.

## How it showed

A scheduler with a recipe was paused. The operator removed the contact file and started an empty cluster, which got a new recipe and a run.
The old scheduler woke while the new one was down for a restart. It wrote its own file again, and dismissed both workers.

The new recipe, its state and its results were gone. The old recipe was back, and the new scheduler refused to start again.
The case passes if the old scheduler stays paused. In 0.5.0 the workers did not leave the paused scheduler at all.

## Cause

Since the fix of [1085](1085-old-contact-file-wipes-workers.md), a scheduler takes its file back from one of another cluster whose port refuses. It cannot tell an old copy from a newer cluster that is between two schedulers.
It has had a job, so it then dismisses that cluster's workers.

## Fix

None yet. Kill the old scheduler before you start an empty cluster.

## Test

`test_a_replaced_scheduler_that_wakes_during_a_restart_does_not_take_the_file_back` in `tests/cluster/test_succession.py`, which is expected to fail.
