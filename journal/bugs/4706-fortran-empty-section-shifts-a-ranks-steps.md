# 4706: Fortran empty section shifts a ranks steps

State: open. Harm: wrong. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Fortran: an empty section of particles whose bounds differ by more than one, such as `x(2:n)` with n = 0, is refused ("needs a layout with one axis") and uses no step. A solver that passes no `stat`, as in the manual, is then one step behind on that rank for good: steps 1 to 3 are `ok` but mix two time steps (2, 3, 4 for 1, 2, 3), and the last is `lost`. gfortran 12 gives such a section a negative extent, which is passed on unclamped (native/source/descriptor.c:34, native/structs.py:170). 0.6.0 has no particles. The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/clients/fortran_empty_section_shifts_a_ranks_steps.py`, as an expected failure.
