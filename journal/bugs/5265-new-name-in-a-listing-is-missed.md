# 5265: A state goes on although a listing gives a new name with a leading dot, or any new name under `os.fwalk`

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A step's function counts the names that `os.listdir` gives, and a file `.b` appears between two batch jobs. The sum at step 9 is `ok` 15 since step 0, with no `reason`, where 10 since step 5 is right (G7, K7). `Path.glob("*")` does the same, and `os.fwalk` misses a plain name too. It showed in both of two setups, and the control without the new files passes. Seen once, with no case: an edit to a `.py` file that a step reads by `tokenize.open` or `linecache` is missed too.

## Cause

By reading: a listing is kept as the pattern `*`, and `_listed` (executor/reads/fingerprints.py) expands that by `glob.glob` without `include_hidden`. `os.fwalk` lists by a descriptor, which presumably gives no event with the folder's path. `tokenize` is among the `_HOUSEKEEPERS` of executor/reads/events.py, whoever calls it.

## Fix

A listing that gives hidden names is a read of a kind of its own, `entries`. Earlier states keep the kind `listing`, and so their fingerprints. A listing by descriptor, and a source file that the analyst's code reads through `tokenize` or `linecache`, count too.

## Test

The table, and `test_a_hidden_file_changes_a_folders_entries_and_a_new_variable_the_list_of_them`, in `tests/unit/executor/test_reads.py`. The table had asserted that a read by `linecache` is left out. It now asserts that of a traceback's.

## Cost

An editor's hidden file resets a state whose function lists that folder and opens everything else in it.
