# 5784: A simulation that puts all its arrays anew on other blocks is aborted for an overlap (from the fix of 5632; works in f548b603 and b4ebbfcf)

State: fixed. Harm: stops. Found by the tester `takeovers`, a model.

## How it showed

Two ranks close their output, balance their load, and append to it. They put every array anew, also the static `wall`, of which rank 1 now has no part. Both die of "the blocks of 'wall' on ranks 0, 1 overlap", although the program's blocks do not (E1, E5, U1). The cost of 5632 foresees this. The manual does not name it, and says that the old arrays hold "unless it puts them anew".
It showed in 3 of 3 runs. The control keeps its blocks, and passes. It is a regression: f548b603 and b4ebbfcf give all six results.

## Cause

By reading: rank 1 has put no `wall`, so `LeftStatics.added_to` declares its old block (native/engine/statics.py).

## Fix

The fix of 5632 is undone, so no static array passes to a later run. That entry has the narrower rules that were tried first.

## Test

`test_a_static_array_passes_only_to_an_append_that_does_not_put_it_anew` in `tests/cluster/engine/test_engine_steps.py`.

## Cost

5632 was open again, until the scheduler came to decide which blocks count.
