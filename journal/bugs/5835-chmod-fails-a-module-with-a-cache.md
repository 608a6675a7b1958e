# 5835: A chmod of a module's table still fails a dict's later legs if the module has a cache

State: fixed. Harm: lost. Found by the tester `last`, a model.

[Each executor now pins what its imports read](../pinned-imports.md), which ends what was left. The fix below is deleted, and the test is `tests/cluster/own_code/test_pinned_imports.py`.

## How it showed

X3, B1, U1. A module of `import_on_workers` reads a table at its import, and keeps a dict of weights that the analyst's own trial call has filled. The table gets another mode, and any file is made in its folder. After the next redistribution a dict's accepted steps are `failed`, with "whose import reads the file". simulations.md says that this takes a file "that has been written since". A recipe goes on.
It showed in 2 of 2 runs, of two scripts. A module with an unseeded generator, or with its time of import, does the same. The control, without the `chmod`, passes. It is what remains of 5751, and a regression: f548b603 and b4ebbfcf pass.

## Cause

From reading: `moved_ns` in `_dates_of` (campaign/imports/import_inputs.py) is the earlier of the file's ctime and its folder's mtime, so a `chmod` or a link beside any new file passes for a rename. The cache then differs between the client's module and a fresh import. Noting the file's inode or contents in the first leg would settle both this and 5833.

## Fix

The reading was right. As the entry of 5833 describes, a job now notes the hashes or the inodes, sizes and dates of the files around its modules. A file that still has those has not changed, whatever the module's variables hold.
So a module with a factorisation also goes on after a `touch` of a hashed table, and once that is put back.

From reading, the fault remains for a file that was not noted.

## Test

`test_a_module_that_differs_at_each_import_goes_on_while_its_table_is_the_same` in `tests/cluster/client/test_rebuilt_jobs.py`.
