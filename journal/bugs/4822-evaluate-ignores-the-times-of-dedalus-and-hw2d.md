# 4822: Evaluate ignores the times of dedalus and hw2d

State: open. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`evaluate` on Dedalus' own snapshot file finds no arrays, although `replay` runs the same recipe on it. On the obvious next try, `file["tasks"]`, it silently uses step numbers for the attached `sim_time`: a derivative of -0.46 for -21.9 (0.03 for 3 in the case). hw2d's `time` of shape (steps, 1) is silently passed over too, also by `replay` (argument `hw2d`). A relative of the fixed 2481 (datasets/arrays.py:132, datasets/time_axes.py:46).

## Fix

None has landed.

## Test

`tests/known/cases/physicist/evaluate_ignores_the_times_of_dedalus_and_hw2d.py`, as an expected failure.
