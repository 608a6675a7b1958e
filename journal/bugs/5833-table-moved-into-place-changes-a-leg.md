# 5833: A redistribution takes up a module's table that was renamed into place, or its removal

State: fixed. Harm: wrong. Found by the tester `last`, a model.

[Each executor now pins what its imports read](../pinned-imports.md), which ends what was left. The fix below is deleted, and the test is `tests/cluster/own_code/test_pinned_imports.py`.

## How it showed

G7, X3. A module of `import_on_workers` loads a gain into an xarray `DataArray`. A table with the gain 100, made before the job began, is renamed over the old one. After a redistribution a dict's sum goes 0, 8, 1608, 4008 for 0, 8, 24, 48, as `ok` and with no `reason`. A recipe's state is reset in mid-run.
It showed in 2 of 2 runs, of two scripts. A list of 3,000 objects and a table of 150 lists of 150 numbers do the same. The control, without a redistribution, passes. The fix of 5751 opened this again: a65b2faf fails those steps, as it should. It is no regression from f548b603 or b4ebbfcf, which are wrong too.

The same wrong sums come in these cases, which a survey showed:

- The module reads an optional file, which is then removed (the script's argument `removed`, 2 of 2 runs, with a passing control).
- The file is edited, and the module keeps its text in an `io.StringIO`. This too was caught on a65b2faf. One run.
- The file is edited, and the module keeps the value in a function's attribute, in `os.environ`, or under a name that begins with two underscores. One run each.

## Cause

From reading `changed_file` (campaign/imports/import_inputs.py): a variable that cannot be compared counts only by `renewed_ns`, which a rename does not move. Since 5757, nested tables are among those variables. A missing file has no dates at all, and `_HANDLES` takes in `StringIO` and `BytesIO`, which do hold a value.

## Fix

The reading was right. A job now notes the files around its modules as it begins (`campaign/imports/nearby_files.py`): the hash of each that the modules name, and the inode, size and date of the others. A later leg compares what the import reads with that, so it sees a rename and a removal.
A `StringIO`, a function's attributes and a name with two leading underscores are now compared. A module that sets `os.environ` counts as one whose variables cannot be compared.

From reading, two things remain. A file that was not noted is judged by its dates, as before: one in a distant folder that no string or variable of the module names, or one past the limit of 500 files. And an edit is missed if the import keeps the value only inside a library.

## Test

`test_no_leg_takes_up_an_older_table_that_is_moved_into_place_or_its_removal` in `tests/cluster/client/test_rebuilt_jobs.py`, and the kinds `buffer`, `function`, `private` and `environment` of the test before it.

## Cost

A submit that uses such a module lists up to 32 folders, asks about up to 500 files, and hashes up to 16 MiB.

## What did not work

We rejected two rules on paper. A second, observed import at the submit would name the very files, but the submit would wait for all of it, and its side effects would be repeated.
Hashes alone, without the variables, would fail a module that reads an open file in each step, and one that takes a single unchanged key from an edited file.
