# 1721: A backup is taken for an undone rollback

State: fixed. Harm: lost. Found by a tester of the campaigns' fixes.

## How it showed

On a standing cluster the directory was lost, and a backup was put back. The command replaced the job, and so dropped the only copy of the later run's states and rows: 635 for 1225.

## Cause

The fix of [1644](1644-restored-copy-does-not-undo-a-rollback.md) took any copy that lacked a saved run for the wish to undo that run.

## Fix

A copy undoes the later runs only if they superseded its latest checkpoint. Otherwise the job goes on, and fills the copy in.

## Test

`test_a_copy_that_takes_the_directorys_place_undoes_a_rollback` in `tests/cluster/campaign/test_batch_jobs.py`, without the rollback.

## Cost

A backup from before a rollback still undoes it, as the changelog promises.

## What did not work

Nothing else was tried.
