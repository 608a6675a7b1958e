# 5091: Stale coordinates still go unnoticed if the arrays come from `client.array`

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

With `z = client.array("ez").coords["z"]`, `n = client.array("n")` and no `moving=`, the centroid of `n` was `ok` 1.5 for 21.5 (X5). That is bug 4607 as the manual's own examples would write it. It showed in every run, and the control passes.

## Cause

Each call of `client.array` calls `noted_arrays`, which makes a new set of fixed axes (`client/client.py`, `graph/api/sources.py`). Only the arrays of one `client.arrays()` share it.

## Fix

The client keeps one set of such axes for each run.

## Test

`test_coordinates_count_as_taken_for_all_arrays_of_a_client` in `tests/cluster/analyses/test_moving_window.py`.

## Cost

Coordinates that were taken through another client, or typed in, are still unknown to it.
