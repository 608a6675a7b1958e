# 1341: A healthy machine stays benched while the last one serves alone

State: fixed. Harm: lost. Found by the tester of the fixes to membership.

## How it showed

Of three machines, one was paused three times and then sat out 27 s, although it was healthy. A second crashed, or was retired. The first served alone, and its crash 10 s later lost the state and all 202 results.

## Cause

The fix of [1202](1202-short-pauses-bench-a-machine.md) shortens a term only as it begins. This one had begun while two other machines held the copies.

## Fix

Such a term ends in the first epoch whose second copies need the worker (`Membership.select`). The case passes, with a crash and with SIGTERM.

## Test

`test_a_long_term_on_the_bench_ends_once_the_second_copies_need_that_worker` in `tests/simulated/placement/test_machines.py`, which fails without the fix.

## Cost

If that worker's trouble lasts, trying it costs one more failover.

## What did not work

Nothing else was tried.
