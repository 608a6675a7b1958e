# 9109: Arrays of different outputs are paired

State: fixed. Harm: wrong. Found by the tester of clients and connectors, a model.

## How it showed

Without `BeginStep`, one rank wrote its only array to every other file. Step k was `ok` with one array of output k and one of output 2k.

## Cause

That of [9101](9101-engine-splices-outputs-after-an-empty-rank.md).

## Fix

That of 9101. The analysis is aborted at the first such file, with the advice to call `BeginStep`.

## Test

`test_a_file_that_is_a_step_only_on_some_ranks_joins_no_two_outputs` in `tests/cluster/engine/test_engine_outputs.py`.

## Cost

As for 9101.
