# 9211: A spent `adopt` gets a recipe refused on a new cluster

State: fixed. Harm: stops. Found by the tester of the operator's tools, a model.

## How it showed

A recipe without a directory had once adopted a state. On the next cluster it was refused whole, with its alert.

## Cause

It came back with the name of a state that had been only in the old workers' memory.

## Fix

Such names are not kept for the next cluster.

## Test

`test_a_state_that_was_only_in_memory_is_not_to_be_adopted_on_the_next_cluster` in `tests/unit/scheduler/test_kept_recipes.py`.

## Cost

None.
