# 1023: A file that is never opened resets a state

State: fixed. Harm: lost. Found by the tester of the campaigns' fixes.

## How it showed

A function used `CASE.load_factor`, and `CASE` also named the simulation's checkpoint. Each restart started afresh. It came with the fix of bug 318.

## Cause

Any name that began with `load`, `read` or `open` was taken for reading a file.

## Fix

Only the names of the usual functions that read a file count.

## Test

`test_a_file_that_is_named_but_is_no_input_does_not_count` in `tests/unit/campaign/test_identity.py`.

## Cost

A reader that is not on that list is not seen. A function that does read one file, and can reach the name of another that changes, still starts afresh and says why. It needs `version=`.

## What did not work

Nothing was tried in vain.
