# 5263: A state goes on after a variable is set, if its function looks in a copy of `os.environ`

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

A step's function takes its settings from `os.environ.copy()`, or from all variables that begin with `EDGE_`. The first batch job has no `EDGE_GAIN`, and the second sets it to 100. The sum at step 9 is `ok` 505 since step 0, with no `reason`, where 500 since step 5 is right (G7, K7). It showed in both of two setups, and the control without the change passes. `os.getenv` is noticed. The reference says that copying `os.environ` reads all of them.

## Cause

By reading: `ObservedEnviron` (executor/reads/events.py) notes only `__getitem__`, so a copy notes the variables that exist, and not the set of names.

## Fix

Going through `os.environ` is a read of the list of its names. `os.environb` is observed too.

## Test

Two lines of the table, and `test_a_hidden_file_changes_a_folders_entries_and_a_new_variable_the_list_of_them`, in `tests/unit/executor/test_reads.py`.

## Cost

Any new variable resets a state whose function goes through all names.
