# 4708: Rows that two ranks put count twice

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

Two ranks that both put rows 0 to 99 of a global particle column of 100 give a count of 200, as `ok`. Overlapping blocks of a field are refused.

## Cause

Each rank counted its own rows, and nothing compared them with the columns' global shape.

## Fix

The ranks' tallies must add up to that shape, or the step fails for the analyses that read the rows. An only rank raises. See [the design](../engine-steps.md).

## Test

`test_rows_that_do_not_make_up_the_global_shape_fail_their_step` and the next test in `tests/cluster/engine/test_engine_steps.py`.

## Cost

About 11 more bytes for each column of a tile from the engine. The time was not measured.

## What did not work

Comparing only the sum of the counts was rejected on paper, since an overlap and a gap may cancel.
