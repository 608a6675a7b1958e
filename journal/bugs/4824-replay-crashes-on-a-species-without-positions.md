# 4824: Replay crashes on a species without positions

State: fixed. Harm: stops. Found by the tester `outside`, a model.

## How it showed

`replay` ended in an IndexError on a species with a constant record and no `position`.

## Cause

Only the positions counted a species' particles.

## Fix

Without them its stored columns count, and else its constant ones.

## Test

`test_a_constant_column_needs_no_positions` in `tests/unit/client/test_saved_openpmd.py`.

## Cost

None.
