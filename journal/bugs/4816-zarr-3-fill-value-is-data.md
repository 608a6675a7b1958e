# 4816: Zarr 3 fill value is data

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

In Zarr 3 with named axes, an unwritten step with `fill_value=-9999` is published as data. In Zarr 2 it is NaN, as commands.md says (datasets/files.py:85).

## Fix

None has landed.

## Test

`tests/known/cases/outside/zarr_3_fill_value_is_data.py`, as an expected failure.
