# 1643: Going on in a backup of hard links overwrites the original

State: fixed. Harm: lost. Found by the third tester of the operator's tools.

## How it showed

After `cp -al`, a trial in the copy changed the original's rows: 10 held the trial's values as `ok`, 9 were NaN, and one raised. 0.5.0 has it too.

## Cause

Rows over 8 KiB are appended to a shard's file in place, and the two directories shared that file.

## Fix

A file with several names is copied before it is changed.

## Test

`tests/unit/campaign/test_backups.py`.

## Cost

After each such backup, the open shard of each large variable is copied once. That is up to 1,024 rows.

## What did not work

The first design held.
