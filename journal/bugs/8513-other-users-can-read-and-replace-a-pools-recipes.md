# 8513: Other users can read and replace a pool's recipes

State: fixed. Harm: hole. Found by the tester of the pool, a model.

## How it showed

`jobs/ID.pickle` followed the umask. Under 002, another user of the group replaced one, and the pool ran it.

## Cause

The pool wrote and checked its recipes as a recording does its files, and not as a scheduler does its recipes.

## Fix

Both now use `storage.write_whole` with a private mode, and `storage.check_private` on the open file before it is read. A pool also checks each job's own file, which names the directory whose states are unpickled.

## Test

`test_recipes_are_private_and_recordings_follow_the_umask` in `tests/cluster/pool/test_troubles.py`.

## Cost

A job that 0.8.0 stored under the umask 002 must be submitted again.
