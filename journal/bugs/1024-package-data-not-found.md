# 1024: `importlib.resources` fails in the analyst's own package

State: fixed. Harm: stops. Found by the tester of the campaigns' fixes.

## How it showed

A recipe was refused with "Can't open orphan path". It came with the fix of bug 316.

## Cause

The loader of a module's copied text had no reader for its package's other files.

## Fix

It has the usual one, which reads from the disk.

## Test

`test_a_package_whose_text_was_copied_finds_its_data` in `tests/cluster/campaign/test_own_code.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
