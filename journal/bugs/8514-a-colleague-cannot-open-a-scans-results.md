# 8514: A colleague cannot open a scan's results

State: fixed. Harm: promise. Found by the tester of the pool, a model.

## How it showed

`open_results` raised `PermissionError` for another user.

## Cause

The members' descriptions were written like contact files, with the mode 600.

## Fix

They follow the umask, like every other file of a recording.

## Test

`test_recipes_are_private_and_recordings_follow_the_umask` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
