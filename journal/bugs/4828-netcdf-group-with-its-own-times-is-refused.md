# 4828: Netcdf group with its own times is refused

State: fixed. Harm: promise. Found by the tester `outside`, a model.

## How it showed

A netCDF-4 file with a group that had its own axis `time` was refused whole.

## Cause

All groups were aligned in one tree, to inherit coordinates.

## Fix

Each array looks for its coordinates in its own group, and then above. Only the arrays that are replayed must have one number of steps.

## Test

`test_what_else_a_file_holds_spoils_nothing` in `tests/cluster/cli/test_replay.py`.

## Cost

If such a group has arrays, `--array` must say which of the two series is meant.
