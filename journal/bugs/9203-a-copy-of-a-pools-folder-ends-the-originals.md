# 9203: A copy of a pool's folder ends the original's members

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

`tailrace pool` and `stop` on a copy ended the first pool's member, with its results and its unsaved state.

## Cause

The copy's plan and lists of processes still named the original's clusters and process ids.

## Fix

The plan and each listed process name their folder. They count for nothing in another, as long as that first folder is there. Only the jobs carry over.

## Test

`test_a_copy_of_the_folder_leaves_the_originals_members_alone` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.

## What did not work

The folder's inode would also tell a copy on another machine, but some network file systems do not keep it.
