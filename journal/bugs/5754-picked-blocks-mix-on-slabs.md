# 5754: A state or a lag of picked blocks still mixes decompositions if the new blocks are slabs

State: fixed. Harm: wrong. Found by the tester `borders`, a model.

## How it showed

G7, X3. A constant field of 8 by 8 ones lies in 2 by 2 blocks, and `left` is `sums[:, :, 0].sum(axis=1)`, the sum of the left column of blocks. The rank redistributes to four slabs. `left - left.lag(1)` is then 32, as `ok`, and a running sum of `left` goes on with `since=0` and no `reason`.
The entry of 5302 admits this only where the new decomposition is a single block. Any decomposition that is undivided along the picked axis will do.
It showed in 2 of 2 runs, of two scripts, and for a dict and a recipe. In the control, with other 2 by 2 blocks, the sum starts afresh and the lag warms up. It is no regression from f548b603. On b4ebbfcf the recipe did the same, and the dict's lag warmed up.

## Cause

`BlockValues._is_picked` (campaign/identity/block_values.py) compares only the new blocks with a single one. On slabs the index takes all of the elements, as it does there. Nothing asks what it took on the old blocks.

## Fix

What the blocks of one leg have shown now holds for the rest of the run. The first leg's blocks are judged when they first change.

A restart onto slabs still went on, with a sum of 128 for 64, from memory and from a directory. A state has only a digest of its blocks, so they cannot be judged afterwards.
A recipe with an index between a `map` or `map_blocks` and a scan or lag is now judged on its own blocks at once. Its states carry the finding, in two optional keys of `states.json`.
States of earlier releases lack those, and nothing else tells what their index took. They go on, and the changelog says to distrust them.

## Test

`test_nor_does_one_whose_index_picks_among_the_old_blocks_alone` in `tests/cluster/client/test_rebuilt_jobs.py`. For the restart, `test_a_restart_onto_slabs_resets_only_what_has_picked_among_the_old_blocks` in `tests/cluster/campaign/test_coverage.py`, which fails without the fix and has three analyses that must go on.

## Cost

A job with state and with a `map` or `map_blocks(chunks=)` is traced twice more when it leaves its first blocks.
A recipe with such an index is traced twice more in every run.

## What did not work

On paper: trusting the old state's `is_by_block`, which is already saved. That is also set if a trial has failed, or if a state merely has another shape on a single block, so it could have reset states that resume rightly.
