# 5757: Each submit takes ten seconds if a module of import_on_workers has a large dict

State: fixed. Harm: promise. Found by the tester `borders`, a model.

## How it showed

U1. A module of `import_on_workers` has a dict of 300,000 entries. `client.submit` of a dict that uses it took 9.8 s of the client's processor. In another script the submit took 11.5 s in place of 0.4 s, while the simulation's steps went by.
The control, with 300 entries, takes 0.0 s. This is a regression from the fix of 5564: f548b603 and b4ebbfcf take 0.0 s too. That entry says that each submit digests such variables, but gives no figure.

## Cause

`_VariableDigests` (campaign/imports/import_inputs.py) gives up on large arrays, but has no bound for containers of Python objects.

## Fix

A long container of plain data is now digested in one piece. Any other variable of over 20,000 parts counts as one that cannot be compared.

## Test

[An analyst's code is now traced once for each run](../traced-once.md). The walk is deleted, and its test with it. Such a submit took 0.02 s of the client's processor in one run.

Up to 0.7.0: `test_a_submit_does_not_walk_all_entries_of_a_module_that_workers_import` in `tests/unit/campaign/test_transcripts.py`.
