# 4307: A save trusts a truncated state

State: fixed. Harm: lost. Found by the tester of the part `backup`, a model.

## How it showed

`job.save` returned without writing a state whose `.npz` in that directory was empty. The resume gave 20 for 210.

## Cause

The fix of [1653](1653-save-trusts-a-deleted-folder.md) tested only that the files exist.

## Fix

`job.save` reads every listed state that the workers still hold against its checksums, and writes a damaged one again. A recorder does that once for each folder that it has not written itself, and compares sizes at every save.

## Test

`test_a_save_writes_a_damaged_state_again` in `tests/cluster/campaign/test_failed_saves.py`.

## Cost

A repeated `job.save` to one directory reads those states, in the client. A running recorder does not notice a flipped bit in a state that it wrote.

## What did not work

Comparing sizes alone would have missed a flipped bit. Writing the states again at every save would have changed the names that `--adopt` goes by.
