# 324: Copied states are not synced

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

The power failed as `job.save` returned, and the states that it had copied from another directory could not be read.

## Cause

They were copied with `shutil.copytree`.

## Fix

`files.copy_state` syncs each file and the folder. The directory is synced before `states.json` names new folders. A file system that cannot sync a folder (EINVAL) no longer fails the save.

## Test

`test_a_state_is_copied_to_the_disk_and_not_only_to_its_cache` in `tests/unit/campaign/test_storage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
