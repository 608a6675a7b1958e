# 8609: An array whose `units` only rank 0 defines is not served

State: fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

Every step failed with "the ranks disagree on the units".

## Cause

An attribute of ADIOS2 belongs to the whole output, but each rank declared only its own.

## Fix

A rank without units has no opinion, with any bridge. The same holds for each column of particles. Ranks that state different ones are still refused.

## Test

`test_one_rank_may_state_the_units_for_all` and `test_one_rank_may_state_the_unit_of_a_column_for_all` in `tests/unit/graph/test_labels.py`.
`test_one_rank_may_state_the_units_of_a_column_for_all` in `tests/cluster/engine/test_engine_outputs.py` was the expected failure.

## Cost

None that was measured.
