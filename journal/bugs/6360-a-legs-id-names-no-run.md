# 6360: A later leg's id names no run

State: fixed. Harm: promise. Found by the restart tester.

## How it showed

The manual says to give the `run` of a result to `follows` or to `forget`. After a redistribution that is `ID+1`.
A restart that followed it started afresh, "since no earlier run is known by that id", and hid the earlier rows. `forget` raised `KeyError`.
The `reason` also gave one leg's steps as those of the whole run, and could list a run once for each leg.

## Cause

`parents.parts_named` compared the given id with the id of each whole run.

## Fix

The id of any leg stands for its whole run, and a `reason` describes whole runs.

## Test

`test_an_id_stands_for_all_legs` and `test_an_orphan_is_told_why_and_how_to_go_on` in `tests/unit/campaign/test_parents.py`.
