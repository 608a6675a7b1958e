# 4817: Unwritten unsigned record is data

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Bug 2482 is not fixed for unsigned types: a record that a killed model never wrote has a mean of 65535, as `ok` (datasets/netcdf.py:46).

## Fix

None has landed.

## Test

`tests/known/cases/outside/unwritten_unsigned_record_is_data.py`, as an expected failure.
