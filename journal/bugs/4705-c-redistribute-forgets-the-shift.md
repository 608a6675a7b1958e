# 4705: C redistribute forgets the shift

State: open. Harm: wrong. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

In C and Fortran `tailrace_redistribute` silently drops the standing `tailrace_shift`: a pulse at z = 103 is reported at z = 3, as `ok` with `shift == {}`, until the solver next calls `tailrace_shift`. The new `OpenBridge` is made without `old.shift` (native/calls.py:194). 0.6.0 has neither call. The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/c_redistribute_forgets_the_shift.py`, as an expected failure.
