# 1022: A comment resets a state whose function loads a file beside `__file__`

State: fixed. Harm: lost. Found by the tester of the campaigns' fixes.

## How it showed

Any edit of the recipe gave "a file that it reads has changed". It came with the fix of bug 318.

## Cause

`__file__` is a string that names a file, so the recipe's own bytes were hashed as data.

## Fix

A `.py` file is never data.

## Test

`test_a_file_that_is_named_but_is_no_input_does_not_count` in `tests/unit/campaign/test_identity.py`.

## Cost

A `.py` file that a function reads as text is not seen.

## What did not work

Nothing was tried in vain.
