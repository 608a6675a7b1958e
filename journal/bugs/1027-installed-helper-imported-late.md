# 1027: An edited installed helper is missed if a function imports it in its body

State: fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

A gain went from 1 to 1000 under the same version, and the sum went on as `ok`.

## Cause

The fix of bug 318 looked only at packages that the compiling process had imported.

## Fix

A package is looked up by its name.

## Test

`test_an_installed_helper_counts_by_its_text_until_its_version_changes` in `tests/unit/campaign/test_identity.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
