# 4707: Particles that were not written are published as none

State: fixed. Harm: wrong. Found by the tester `outside`, a model.

## How it showed

The engine does the same: a global array of 100 particles that is left out of a step gives [100, 0, 100, 0] as `ok`, where the manual promises an error. So does real variable-based openPMD. The rows are never compared with the global shape.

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
