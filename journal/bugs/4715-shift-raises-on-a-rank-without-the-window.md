# 4715: Shift raises on a rank without the window

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`put(..., shift={"z": ...})` raises `ValueError`, and so aborts the simulation, on a rank that holds no block of the moving array but has some other named axis. The same call works if that rank has no named axis. The names are checked against the rank's own blocks only, although only rank 0's shift counts (bridge/arrays/arguments.py:53).

## Fix

None has landed.

## Test

`tests/known/cases/clients/shift_raises_on_a_rank_without_the_window.py`, as an expected failure.
