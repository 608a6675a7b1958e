# 1863: A backup from just after a failed run is taken for an undone rollback

State: fixed. Harm: lost. Found by the tester of the late fixes to saved states. The fix of [1644](1644-restored-copy-does-not-undo-a-rollback.md) caused it, and that of [1721](1721-backup-taken-for-an-undone-rollback.md) missed it.

## How it showed

A run put steps 0 to 19. The next crashed after step 23, before its first checkpoint, or put no step. The directory was backed up, and a third run put steps 20 to 39. When the backup was put back on the standing cluster, that run's states were dropped: 721 or 635 for 1225.

## Cause

`Campaign.is_older_copy` looked only at the copy's last run, and took its end for its checkpoint if it had none. So the retry seemed to have rolled it back.

## Fix

A copy undoes later runs at once only if they went back behind a checkpoint that it has marked. Otherwise nothing is dropped, and the restart decides.
It follows the copy if that reaches its first step, and else the later runs. See [parent runs](../parent-runs.md).

## Test

`tests/unit/campaign/test_backups.py`, and `test_the_restart_tells_whether_a_copy_without_a_checkpoint_at_its_end_is_a_backup` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

Such a copy gets the rows of a trial that it was meant to undo. They are hidden once the simulation restarts.

## What did not work

Version 0.6.0 guessed by whether the last run had been aborted. A run that closed cleanly without a checkpoint looks the same in a backup and before a trial.
Passing over every run without a checkpoint was rejected on paper. A simulation that marks none restarts from the end of its last run, and after an undone trial it would get the trial's state, as `ok`.
