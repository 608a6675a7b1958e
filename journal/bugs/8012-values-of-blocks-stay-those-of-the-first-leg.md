# 8012: Values for each block stay those of the first leg, and nothing says so

State: fixed. Harm: wrong. Found by the tester of memory, a model.

## How it showed

After a redistribution from blocks of 4 and 8 to 7 and 5, the blocks' sums stayed [4, 8], as `ok` and with no `reason`.

## Cause

A function is traced once for each run, and keeps its chunks.

## Fix

It still does, since its state and its shape must not change within a run. Each value behind a `map_blocks` with `chunks=` now says so while the ranks have other blocks. Analyses share a pipeline only if that is true of all or none.

## Test

`test_values_for_each_block_say_so_while_the_ranks_have_other_blocks` in `tests/cluster/client/test_rebuilt_jobs.py`.

## Cost

A total of such values has the remark too, although it may be the same on any blocks.
