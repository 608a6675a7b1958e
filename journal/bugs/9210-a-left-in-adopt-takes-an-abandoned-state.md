# 9210: An `--adopt` that stays in the script takes an abandoned run's state

State: fixed. Harm: wrong. Found by the tester of the operator's tools, a model.

## How it showed

A chain rolled back behind the adopted state, and came to the same step again. The next restart named its parent, and still had the abandoned run's steps.

## Cause

The option counted at that step, whichever run had put it.

## Fix

An adoption is spent if the restart names a parent that has rolled back behind the state, and the analysis has a state of that parent for the restart. Without `follows` the option still decides, since that is how a user chooses a parent.

## Test

`test_an_option_that_stays_does_not_bring_back_a_run_that_the_stated_parent_has_undone` in `tests/cluster/campaign/test_adopting.py`.

## Cost

None.
