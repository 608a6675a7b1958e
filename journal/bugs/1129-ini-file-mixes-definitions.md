# 1129: An edited file that `ConfigParser.read` reads does not reset a state

State: fixed. Harm: wrong. Found by the tester of the follow-up fixes.

## How it showed

A gain in an INI file went from 1 to 1000 between two batch jobs, and the sum went on as `ok`.

## Cause

The fix of bug 1023 listed the functions that read a file, and left `read` out.

## Fix

`read` is on the list.

## Test

`test_what_a_function_reads_from_outside_counts[a parsed file]` in `tests/unit/campaign/test_identity.py`.

## Cost

A function that calls any `read`, and can reach the name of a file that changes, starts afresh and says why. It needs `version=`.

## What did not work

Nothing was tried in vain.
