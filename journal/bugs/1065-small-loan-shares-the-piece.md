# 1065: One small loan makes `put` slow after a fork

State: fixed. Harm: promise. Found by the tester of the rank's and the client's fixes.

## How it showed

A rank took `buffer` for an array of 5 kB beside one of 48 MB. Its puts after a fork took 43 to 69 ms of CPU, with a `put_timeout` of 50 ms.

## Cause

The fix of 511 passed the whole piece on to children when any of it was lent, and never took that back.

## Fix

Only the lent array's pages are passed on, and only until the buffer is reserved for another step. That is later than `put`, because the simulation may still read the array. The case's puts take 2 to 4 ms.

## Test

`test_a_child_shares_only_the_lent_part_of_a_piece_and_only_while_it_is_in_use` in `tests/unit/bridge/test_forks.py`.

## Cost

One system call for each reservation of a large buffer, outside the copy.
