# 323: A backup makes the cluster forget the kept directory

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

After `job.save` to a backup, which was then moved, a rollback found none of the states under `--keep`.

## Cause

Every save made its directory the one in which later runs look for states.

## Fix

A recorder's save marks its directory as kept (`Campaign.is_kept`). Other saves then copy from it, and leave it in its place.

## Test

`test_a_backup_leaves_out_a_lost_folder_and_does_not_take_the_directorys_place` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
