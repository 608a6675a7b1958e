# 618: A failed `tailrace_put` discards the staged arrays

State: fixed. Harm: promise. Found by the operator's tester.

## How it showed

After a put with a misspelt name, the corrected put lacked the array that had been staged.

## Cause

The staged arrays were taken before the put could fail. A failed `tailrace_stage` likewise dropped what it was to replace.

## Fix

What a failed put leaves goes to the next one, unless its name is staged again or put whole.

## Test

`test_a_staged_array_is_copied_at_once_and_outlives_a_failed_put` in `tests/cluster/bridge/test_native.py`.

## Cost

None.

## What did not work

Simply keeping them would break a time loop that goes on to its next step: blocks staged again would be added to the old ones, and every later put would have too many.
