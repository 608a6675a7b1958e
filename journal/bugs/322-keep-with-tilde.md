# 322: States under a path with a tilde are never resumed

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

With `--keep=~/kept`, which no shell expands, every batch job started afresh.

## Cause

Saving and recording expanded the path, but the look for earlier states did not.

## Fix

The command expands and resolves the path once. It always resumes from the directory, which it makes first if need be.

## Test

`test_a_backup_leaves_out_a_lost_folder_and_does_not_take_the_directorys_place` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
