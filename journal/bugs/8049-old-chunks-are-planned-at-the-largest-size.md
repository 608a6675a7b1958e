# 8049: At the planned limit, a crash and a redistribution suspend an analysis

State: fixed. Harm: promise. Found by the long check `tests.promises.planned_limit`, with the seed 68765.

## How it showed

Two workers had the limit that `plan` names. One was killed, and the ranks went from slabs to a 2 x 2 grid. An analysis was suspended for that leg, since the executors "would need 1,133.4 MB, and have 874.5 MB". The plan for that grid had 689 MB.

## Cause

A scan over a padded field keeps its first chunks in a later leg, so some of its values wait for others that come from other ranks. The compiler counted each of Dask's tasks at the size of its array's largest chunk. Padding makes 50 small chunks beside 4 large ones, so 35 MB of waiting values were counted as 452 MB.

## Fix

A task is counted at the size of its own chunk. That analysis now reserves 53 MB for waiting values, where it reserved 505 MB.

`plan` still knows only one leg. What a `map` or a `scan` exchanges to keep its first chunks, 26 MB a step here, comes on top of the limit that it names.

## Test

`test_a_scan_on_its_old_chunks_reserves_for_each_chunk_by_its_own_size` in `tests/unit/campaign/test_transcripts.py`. `tests/unit/graph/test_footprint.py` compares the estimates with what tasks really allocate.

## Cost

None known.
