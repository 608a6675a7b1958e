# 8509: One refused member makes `Pool.table` fail for all

State: fixed. Harm: stops. Found by the tester of the pool, a model.

## How it showed

The recipe raised on one member's grid, and `table` raised that for all, without naming the member.

## Cause

Only a missing analysis was passed over.

## Fix

Any error of one member's cluster leaves that member out, with a warning that names it.

## Test

`test_a_derivative_holds_no_place_and_a_refused_member_hides_no_other` in `tests/cluster/pool/test_troubles.py`.

## Cost

None.
