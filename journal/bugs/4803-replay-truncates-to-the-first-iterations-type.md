# 4803: Replay truncates to the first iterations type

State: open. Harm: wrong. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`replay` casts every openPMD iteration to the first one's type. After `make_constant(0)` at iteration 0, a current of [0, 0.75, 1.5] is [0, 0, 1], as `ok`. Particles' columns are cast too (datasets/openpmd.py:49,93, cli/replay.py:194).

## Fix

None has landed.

## Test

`tests/known/cases/outside/replay_truncates_to_the_first_iterations_type.py`, as an expected failure.
