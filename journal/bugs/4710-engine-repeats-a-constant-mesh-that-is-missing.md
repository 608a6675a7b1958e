# 4710: Engine repeats a constant mesh that is missing

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

In a variable-based openPMD series, a constant mesh that a step leaves out is published with the step before's value: [3, 3, 5], as `ok`. Replay refuses it. Also seen with the real openPMD 0.17.1, and for a species of constants. Old attributes are taken for current (native/engine/openpmd.py:121-122).

## Fix

None has landed.

## Test

`tests/known/cases/outside/engine_repeats_a_constant_mesh_that_is_missing.py`, as an expected failure.
