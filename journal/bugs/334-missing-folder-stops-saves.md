# 334: One missing folder stops every save

State: fixed. Harm: stops. Found by the operator tester.

## How it showed

An old state's folder was purged. From then on every `job.save` to another directory failed, and so did every save in a directory of 0.4.0.

## Cause

A save copied, or measured, every state in the list.

## Fix

A folder that is gone is left out of a copy, with a warning, and has the size 0. It stays in its own directory's list, so that it can be restored.

## Test

`test_a_backup_leaves_out_a_lost_folder_and_does_not_take_the_directorys_place` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
