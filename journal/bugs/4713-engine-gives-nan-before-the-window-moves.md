# 4713: `z_shift` is NaN until the window moves

State: fixed. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed

With the manual's own WarpX settings, which have no `Moving`, `z_shift` is NaN in tables and recordings for each run's first step, and for all steps before the window starts: [nan, nan, nan, 10, 20]. So `z + z_shift` is NaN there, where `replay` gives 0. A shift of 0 is left out, and a missing one becomes NaN.

## Cause

Tables and recordings took a step without a shift for unknown, while analyses and captures took it for 0. A Python simulation that passes `shift` only once its window moves had the same NaN.

## Fix

A step that has a time and no shift has the shift 0 (`client/columns.py`). A recording's column of shifts begins with 0 for its earlier rows.

## Test

`test_steps_without_a_shift_have_not_moved` in `tests/unit/graph/test_moving_axes.py`.

## Cost

None that was measured.

## What did not work

Having the engine send 0 for every axis was rejected on paper. Each table would get an `x_shift` that `replay` does not give.
