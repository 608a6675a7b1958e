# 1782: A table does not count if one loop passes over its ending

State: fixed. Harm: wrong. Found by the third tester of analysts' code. The fix of [1691](1691-excluded-ending-picks-the-logs.md) caused it, so no release has it.

## How it showed

One loop left out `.txt` files and a second read them, or a predicate chose between two readers. An edit to such a table did not reset the state.

## Cause

Any test that passes over an ending excluded it for the whole call.

## Fix

It does so only in a loop, and only if the code has no other use for that ending.

## Test

A case of `test_the_table_that_a_function_picks_counts_and_the_log_beside_it_does_not` in `tests/unit/campaign/test_needless_resets.py`.

## Cost

None that was measured.
