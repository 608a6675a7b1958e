# 937: A slow analysis' checkpoints are not saved

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

With an analysis some tens of steps behind, 7 of 15 checkpoints had no saved state, though the recorder was idle.

## Cause

After each save the recorder waited for the simulation's newest checkpoint. The cluster holds only two, so those between were gone by then.

## Fix

It awaits every checkpoint that the root worker or an analysis has shown it. It also saves when a faster analysis is so far ahead that it is about to let go of one, and as a job of an earlier run passes one.

## Test

`test_every_checkpoint_is_saved_however_far_one_analysis_is_behind` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

Analyses that are far apart cause a save each for a checkpoint. Checkpoints that come faster than a save takes are still passed over.

## What did not work

The first test held the slow analysis in `apply`. That ran ahead and blocked before the earlier steps' states were made, so the wait had to move into the scan.
The first fix knew checkpoints only from the root, and missed one of two that came between two looks. The test failed in two of three runs.
