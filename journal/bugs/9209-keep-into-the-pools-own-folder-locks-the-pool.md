# 9209: `--keep` into the pool's own folder locks the pool out

State: fixed. Harm: stops. Found by the tester of the operator's tools, a model.

## How it showed

The submit was taken, and every later `tailrace pool` refused the folder.

## Cause

Only the pool checked that the two differ.

## Fix

The submit is refused.

## Test

`test_a_submit_replaces_a_job_from_before_a_stop_and_keeps_out_of_the_pools_folder` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
