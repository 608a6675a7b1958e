# 4829: Replay leaves out a curved grids coordinates

State: fixed. Harm: promise. Found by the tester `outside`, a model.

## How it showed

A curved grid's R(y, x) was neither a label nor an array.

## Cause

Only xarray's data variables were replayed.

## Fix

Every variable is an array, but for times, shifts and each axis' own coordinate.

## Test

`test_what_else_a_file_holds_spoils_nothing` in `tests/cluster/cli/test_replay.py`.

## Cost

None beyond that of [the design](../one-reader.md).
