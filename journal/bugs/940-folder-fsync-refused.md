# 940: No state is saved where a folder cannot be synced

State: fixed. Harm: stops. Found by the operator tester.

## How it showed

Where `fsync` on a folder gives EINVAL, every save failed.

## Cause

That error was taken for a failed write.

## Fix

`storage.sync` passes over EINVAL, for states, recordings and captures.

## Test

`test_a_file_system_that_cannot_sync_a_folder_takes_states` in `tests/unit/campaign/test_storage.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
