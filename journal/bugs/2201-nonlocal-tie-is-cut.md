# 2201: Functions that share a `nonlocal` variable get a copy each

State: fixed. Harm: wrong. Found by the lead, while writing the test of [1975](1975-local-functions-lose-their-shared-array.md). It was shown in one process, through the real compiler and executor.

## How it showed

A factory made two functions. One set `peak` by `nonlocal`, and the other called it and then read `peak`. Under `apply` that gave 0 for 16, as `ok`.

## Cause

Cloudpickle gives each function that it copies new cells for its enclosing variables, so a store in one no longer reaches the other.

## Fix

Within one pickle, functions that shared a cell share its copy (`executor/namespaces.py`).

## Test

The first two tests in `tests/unit/graph/test_shared_variables.py` show it. The third checks that calls which are written in a loop still keep a value each.

## Cost

[2143](2143-sibling-memo-resets-an-older-state.md). A state that this bug has spoiled goes on, so the changelog says to rename its analysis.

## What did not work

The first version missed a function that uses a name which is not yet defined when the call is written, since that is copied in another way.
