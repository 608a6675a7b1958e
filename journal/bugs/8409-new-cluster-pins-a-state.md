# 8409: Each replacement of the cluster pins a state for good

State: fixed. Harm: promise. Found by the tester of operations, a model.

## How it showed

After eight replacements, a directory with `--keep-states 3MB` had 9.9 MB.

## Cause

A directory protects a state for each run that begins beyond its parent's end, in case `first_step` was wrong. A run on a new cluster nearly always begins there.

## Fix

Only the first part of each launch counts (`parents.starts`). States that were pinned by mistake are thinned out at the next save.

## Test

`test_a_new_cluster_pins_no_state` in `tests/unit/campaign/test_new_clusters.py`.

## Cost

None.
