# 4825: Packed field at rest is refused

State: open. Harm: promise. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A field that starts from rest, packed by the usual formula (least value -32767, `_FillValue` -32768), is refused: step 0 "was never written". The declared fill value is ignored (datasets/netcdf.py:49-50). 0.6.0's `evaluate` reads the same file rightly.

## Fix

None has landed.

## Test

`tests/known/cases/outside/packed_field_at_rest_is_refused.py`, as an expected failure.
