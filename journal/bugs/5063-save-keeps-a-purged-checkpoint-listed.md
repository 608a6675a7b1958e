# 5063: A save to a purged backup leaves its older checkpoints empty

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

The files of a backup's five checkpoints were purged, and `job.save` was called for that backup again. It returned with no warning. The older checkpoints were still listed and still empty, although the kept directory had them whole, and a save to a new directory copies them. A rollback to step 20 from the backup gave 20 for 210 (K10, K11). It repeats every time, and the control without the purge passes. It is a relative of 4307 and 1653.

## Cause

`_with_folders` in client/saving.py checks only the listed states that the workers still hold (`for key in held`). One that could be copied again from the job's own directory is trusted for being listed. Between runs on a new cluster the workers hold none, so by the code the latest checkpoint is then left empty too.

## Fix

Every listed state that the job still knows is checked, and written again from the workers or copied from the job's own directory. One that is whole nowhere is named in a warning, and stays listed so that its files can be restored.

## Test

`test_a_save_fills_a_purged_backup_from_the_jobs_own_directory` in `tests/cluster/campaign/test_failed_saves.py`.

## Cost

A save to an existing backup reads all of those states. The recorder reads each once.
