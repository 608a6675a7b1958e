# 4708: Engine counts overlapping particles twice

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Two ranks that both put rows 0 to 99 of a global particle column of 100 give a count of 200, as `ok`. Overlapping blocks of a field are refused (native/engine/steps.py:70-83).

## Fix

None has landed.

## Test

`tests/known/cases/outside/engine_counts_overlapping_particles_twice.py`, as an expected failure.
