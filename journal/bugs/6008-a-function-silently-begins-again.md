# 6008: A tracker in `apply` silently begins again

State: fixed. Harm: wrong. Found by a model.

## How it showed

An object that counts in `apply` gave 5, 6, 1, 2 through a worker's crash, all `ok` and with no reason.

## Cause

Each load of a program opens a fresh copy of the function, and what a function keeps is not state.

## Fix

`apply(state=)` keeps such an object. Without it, the first value from the fresh copy has a `reason` that names `state=`, and `since` is its step. See [the design](../fresh-copies.md). [6200](6200-new-submission-learns-late-of-changes.md) was a rest of it.

## Test

`tests/cluster/own_code/test_remembering.py`, `tests/unit/executor/copies/test_changes.py` and `tests/unit/graph/test_apply_state.py`.

## Cost

Executors read each function's variables on every step, until those have changed.
