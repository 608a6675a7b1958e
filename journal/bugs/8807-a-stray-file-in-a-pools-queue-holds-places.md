# 8807: A stray file in a pool's queue holds places for good

State: fixed. Harm: stops. Found by the tester of outside conditions, a model.

## How it showed

`.DS_Store` in `queue/` was seated as a member. In `members/` it made `status` fail.

## Cause

Every entry of those folders was taken for a member.

## Fix

Listings leave out what the pool cannot have made, and nobody is seated without a description.

## Test

`test_renamed_results_stray_files_and_another_locale_stop_nobody` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
