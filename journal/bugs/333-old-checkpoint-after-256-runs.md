# 333: After 256 runs, older checkpoints no longer serve

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

After 260 short runs, a rollback to the second checkpoint started afresh, though its folder was there.

## Cause

The history was cut to 256 runs, in the directory too. A state of a run that is not in the history is never usable.

## Fix

The directory keeps every run. A cluster keeps the last 256, and the nearest 256 of the latest run's ancestry. Merging two lists keeps their order, and `surviving` follows ids in place of that order.

## Test

`test_the_directory_keeps_every_run_and_a_cluster_the_recent_ones` in `tests/unit/campaign/test_lineage.py`.

## Cost

`states.json` grows with the number of runs, and the scheduler gets that list once for each run.

## What did not work

With the new recorder the tester's case had no verdict in one of four runs. Its runs come faster than they are recorded, and the recorder spent a second on each job that the cluster had dropped meanwhile, which is the likely cause. It now passes over those at once.
