# 1183: A recipe is refused for a helper's table that it never uses

State: fixed. Harm: stops. Found by the second tester of upgrades.

## How it showed

A helper in a folder without `__init__.py` built a table of 122 MiB as it was imported. The recipe had `from lib import gains`, and used only a function that does not read the table. 0.5.0 ran it on two workers of 2 GB. The next batch job was refused, since the workers had room for 90.4 MiB. It came with the fix of [bug 1128](1128-subfolder-helper-forgets-its-settings.md).

## Cause

The whole module travelled as a copy, with all of its variables. In 0.5.0 the workers imported it themselves.

## Fix

The fix of bug 1128 is undone, so such a helper goes as text again.

## Test

`test_a_table_that_the_helper_builds_itself_is_not_sent` in `tests/cluster/campaign/test_subfolder_helpers.py`.

## Cost

Bug 1128 is open again.

## What did not work

Nothing was tried in vain.
