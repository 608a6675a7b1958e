# 5834: A simulation that appends after balancing only some ranks dies of a gap in a static array that nobody reads

State: fixed. Harm: stops. Found by the tester `last`, a model.

## How it showed

E1, E5, U1. Three ranks put the static `wall` once, close their output, move the border between ranks 1 and 2, and append. All three die of "the blocks of 'wall' leave a gap", although no job reads `wall`.
It showed in 2 of 2 runs, of two scripts. The control, in which all ranks' blocks move, passes. It is a regression: f548b603 and b4ebbfcf give all six results.

## Cause

From reading: since the fix of 5784, each rank decides alone whether to keep its static arrays (`LeftStatics.added_to`). Rank 0 keeps its part and the others drop theirs. Before that fix all would have kept their old parts, which still cover the array. A rank could drop its part only if it sees a sign that the array is put anew, or else inherited blocks could give way when they clash or leave a gap.

## Fix

The fix of 5632 is undone, so no static array passes to a later run. That entry has the narrower rules that were tried first.

## Test

`test_a_simulation_outlives_an_append_at_which_only_some_ranks_blocks_move` in `tests/cluster/engine/test_engine_steps.py`.

## Cost

5632 was open again, until the scheduler came to decide which blocks count.
