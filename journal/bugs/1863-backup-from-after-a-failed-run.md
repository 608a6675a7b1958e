# 1863: A backup from just after a failed run is taken for an undone rollback

State: partly fixed. Harm: lost. Found by the tester of the late fixes to saved states. The fix of [1644](1644-restored-copy-does-not-undo-a-rollback.md) caused it, and that of [1721](1721-backup-taken-for-an-undone-rollback.md) missed it, so no release has it.

## How it showed

A run put steps 0 to 19. The next crashed after step 23, before its first checkpoint, or put no step. The directory was backed up, and a third run put steps 20 to 39. When the backup was put back on the standing cluster, that run's states were dropped: 721 or 635 for 1225.

## Cause

`Campaign.is_older_copy` looked only at the copy's last run, and took its end for its checkpoint if it had none. So the retry seemed to have rolled it back.

## Fix

A run is passed over if it put no step, or was aborted without a checkpoint. The run before it decides, up to the step at which the failed one began. The tester's two cases give 1225, and those of 1644 and 1721 still pass.

## Test

`tests/unit/campaign/test_backups.py`. Its five backups fail without the fix. That of a run which closed cleanly without a checkpoint is expected to fail.

## Cost

The cluster cannot know whether the simulation has a checkpoint that it never marked. Where a backup and an undone trial look alike, the copy still counts as undoing the later runs:

- Its last run closed cleanly without a checkpoint, and a later run repeated its steps.
- It crashed just where a later run has ended or has a checkpoint.
- It crashed so long ago that the cluster no longer retains its job, which is after 32 more.

## What did not work

Passing over every run without a checkpoint was rejected on paper. A simulation that marks none restarts from the end of its last run, and after an undone trial it would get the trial's state, as `ok`.
