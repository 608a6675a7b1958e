# 9101: Two outputs are spliced into one step, once a rank has been empty

State: fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

A code wrote a file for each output without `BeginStep`. One rank had no cells in output 2. Every later step was `ok`, with one rank's output k and the other's k + 1.

## Cause

Each rank decided alone whether a file was a step, and the `Put` of an empty block did not count.

## Fix

An empty `Put` counts. A rank also counts the files that it has passed over or taken without being sure, and states that count in its next leg. The scheduler refuses ranks whose counts differ, and names the cure. See [Which files make one run?](../engine-files.md).

## Test

`test_an_empty_block_makes_a_file_a_step` in `tests/cluster/engine/test_engine_outputs.py`. `test_a_file_that_is_a_step_only_on_some_ranks_joins_no_two_outputs` in `tests/cluster/engine/test_engine_outputs.py`.

## Cost

On several ranks without `BeginStep`, an empty file begins a leg, so the next step is skipped if an analysis is behind, unless `StepWait` is set. `Join` has a further field.
