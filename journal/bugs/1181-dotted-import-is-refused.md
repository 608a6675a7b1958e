# 1181: A helper that is reached through its plain folder is not found

State: fixed. Harm: stops. Found by the second tester of upgrades.

## How it showed

A recipe had `import lib.gains` and called `lib.gains.scaled`. The folder had no `__init__.py`, and was in the workers' `PYTHONPATH`. 0.5.0 ran it. The next batch job was refused with "module 'lib' has no attribute 'gains'". Where only a function of `apply` spelt it so, every step failed. It came with the fix of [bug 1128](1128-subfolder-helper-forgets-its-settings.md).

## Cause

The helper travelled as a copy, and its folder by name. So the workers never imported the helper, and the folder lacked that attribute.

## Fix

The fix of bug 1128 is undone, so such a helper goes as text again.

## Test

`test_a_helper_is_found_through_its_folder` in `tests/cluster/campaign/test_subfolder_helpers.py`.

## Cost

Bug 1128 is open again.

## What did not work

Nothing was tried in vain.
