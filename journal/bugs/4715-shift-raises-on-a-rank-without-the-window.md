# 4715: A shift raises on a rank that holds none of the window

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

`put(..., shift={"z": ...})` raises `ValueError`, and so aborts the simulation, on a rank that holds no block of the moving array but has some other named axis. The same call works if that rank has no named axis. The names are checked against the rank's own blocks only, although only rank 0's shift counts.

## Cause

A rank checked the names against its own blocks, although it leaves out the arrays of which it holds nothing.

## Fix

A rank checks the names only if it holds a block with a moving axis, or is the only rank.

## Test

`test_a_rank_without_the_window_takes_its_shift` in `tests/cluster/bridge/test_refused_puts.py`.

## Cost

With several ranks and no `moving=`, a misspelt axis is no longer refused. It shows as that name in `result.shift`.

## What did not work

Checking on rank 0 alone, whose shift counts, was rejected on paper. Rank 0 may be the one without the window.
