# 4827: Netcdf with a type of its own is refused

State: fixed. Harm: promise. Found by the tester `outside`, a model.

## How it showed

A netCDF-4 file that defined a type, such as xarray's complex numbers, was refused with an AttributeError.

## Cause

A named type has a `dtype`, and was taken for an array.

## Fix

netCDF4 lists the variables. Its pairs of `r` and `i` are complex numbers.

## Test

`test_what_else_a_file_holds_spoils_nothing` in `tests/cluster/cli/test_replay.py`.

## Cost

None beyond that of [the design](../one-reader.md).
