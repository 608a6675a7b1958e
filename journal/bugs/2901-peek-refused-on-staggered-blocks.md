# 2901: A peek is refused on staggered blocks, although a job has its state

State: fixed. Harm: promise. Found by the wide tester.

## How it showed

A job published `incremental_pca(phi, 2, thin=4, method="full")` on 50 blocks that did not line up. A peek at its whole mean was refused on two of three such decompositions:
"no running job carries all of its state". A peek at `time_average(np.gradient(phi, axis=1))` found no state on seven of eight others. The bug came with [templates](../programs-as-templates.md), and no release has it.

## Cause

A region that lies on several ranks is joined at one of them. Ranks with about equal shares took turns by the region's position in the list that had been asked for.
That list depends on what the analysis publishes. So the job and the peek put the same chunk of state at different partitions, and a peek borrows only within a partition.

## Fix

The turn follows from the region's place on the grid, as it does for other joins.

## Test

`test_a_state_on_staggered_blocks_is_lent_whatever_its_job_publishes` in `tests/unit/graph/test_borrowing.py`.

## Cost

None was seen. On 512 staggered blocks, the busiest rank's planned state and scratch memory did not grow for two transforms, a stencil or a POD.

## What did not work

A hash of the region's corner spreads the joins less evenly. The POD's busiest rank then needed 971 KiB of scratch memory, against 806 before and 795 now.
