# 9217: A restart that adopts the states which it was offered stays an orphan

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

Both adopted states went on, but all earlier rows stayed hidden.

## Cause

One state had taken no step since before a fork, and was listed under another run than the other. States of two runs gave no parent.

## Fix

The parent is the one of those runs whose ancestry has all the states.

## Test

`test_an_orphan_follows_the_run_that_has_all_the_states_which_it_adopts` in `tests/cluster/campaign/test_adopting.py`.

## Cost

None.
