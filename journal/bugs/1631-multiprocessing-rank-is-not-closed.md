# 1631: A rank that `multiprocessing` has forked is not closed as it ends

State: fixed. Harm: promise. Found by the third tester of the clients.

## How it showed

Such a rank returned with its bridge open. Two of three pending steps got no result, and the run was aborted. 0.5.0 has it too.

## Cause

On Python 3.11 such a child runs no `atexit` handler.

## Fix

The bridge also registers one of `multiprocessing`'s own finalizers there. An error that ends the child aborts the run, as it does in a script.

## Test

`test_a_rank_that_multiprocessing_has_forked_closes_its_bridge_as_it_ends` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

A rank imports `multiprocessing.util`.

## What did not work

The first version took any exception that was being handled for the child's own. A child that is forked within an `except` block inherits one.
