# 1248: A new cluster takes the last checkpoint away from a later rollback

State: fixed. Harm: lost. Found by the operations tester.

## How it showed

The cluster was replaced under a living simulation, just after the state after step 19 had been saved. One more batch job followed.
A rollback to step 20 then went on from step 9, and gave 65 for 210, although `ls states` showed the folder `step-19-...`. The first `reason` said that steps were left out.
The case passes if the cluster is not replaced. In 0.5.0 it fails too.

## Cause

The ranks report their last two checkpoints to the new cluster, including the one at step 20. `restore_sources.states_of` gives the resumed state as that checkpoint of the new run.
`_with_folders` in `client/saving.py` merges states by id, step and kind, without the run, so that entry replaces the first run's. The new run began after step 20, so a restart at 20 does not look there.

The first run has a second entry for the same state, as its latest. That hides the loss until retention drops it, two runs later.

## Fix

The run is part of what tells two entries apart, so both stay. They share one folder.

## Test

`test_the_last_checkpoint_before_a_new_cluster_still_serves_a_rollback` in `tests/cluster/campaign/test_keep.py`.

## Cost

Such a checkpoint counts twice towards the default of 100, though not towards the size.

## What did not work

Nothing else was tried.
