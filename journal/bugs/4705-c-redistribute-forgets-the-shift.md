# 4705: `tailrace_redistribute` forgets the shift

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

In C and Fortran `tailrace_redistribute` silently drops the standing `tailrace_shift`: a pulse at z = 103 is reported at z = 3, as `ok` with `shift == {}`, until the solver next calls `tailrace_shift`. The new `OpenBridge` is made without `old.shift`. 0.6.0 has neither call. The tester `outside` found it too.

## Cause

The call replaces the record of an open bridge, to void its buffers and staged arrays, and copied only the receipts and the failure.

## Fix

The shift is copied too. The record's other fields all belong to the old blocks.

## Test

`test_a_c_rank_keeps_its_shift_and_its_step_through_mistakes` in `tests/cluster/bridge/test_refused_puts.py`.

## Cost

None that was measured.
