# 1368: A helper's large table slows the writing of each call

State: fixed. Harm: promise. Found by the tester of analysts' code.

## How it showed

A helper had an untouched dict of 500,000 entries. Writing and submitting eight calls of `apply` took 79 s on a busy machine, and 0.4 s in 0.5.0.

## Cause

`Reach` and `fingerprint` walk the table in Python, once for each call.

## Fix

A dict, list or tuple of over 1,000 plain values is read by `marshal`, and not walked in Python.

## Test

`test_a_call_costs_little_more_than_a_pickle_of_the_helpers_table` in `tests/unit/graph/test_missed_settings.py` failed before the fix.

## Cost

A string in such a table no longer counts as the name of a variable that the function may look up.

## What did not work

Nothing else was tried.
