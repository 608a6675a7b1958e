# 8609: An array whose `units` only rank 0 defines is not served

State: partly fixed. Harm: stops. Found by the tester of clients and connectors, a model.

## How it showed

Every step failed with "the ranks disagree on the units".

## Cause

An attribute of ADIOS2 belongs to the whole output, but each rank declared only its own.

## Fix

A rank without units has no opinion, with any bridge. Ranks that state different ones are still refused.

## Test

`test_one_rank_may_state_the_units_for_all` in `tests/unit/graph/test_labels.py`.
`test_one_rank_may_state_the_units_of_a_column_for_all` in `tests/cluster/engine/test_engine_outputs.py` shows what is left, and is an expected failure.

## Cost

The units of particles' columns must still be defined on every rank.
