# 4713: Engine gives nan before the window moves

State: open. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With the manual's own WarpX settings, which have no `Moving`, `z_shift` is NaN in tables and recordings for each run's first step, and for all steps before the window starts: [nan, nan, nan, 10, 20]. So `z + z_shift` is NaN there, where `replay` gives 0. A shift of 0 is left out, and a missing one becomes NaN (datasets/openpmd_standard.py:72, client/columns.py:81).

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_gives_nan_before_the_window_moves.py`, as an expected failure.
