# 4504: Joiner without a package fails steps

State: open. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. A third worker joins without an installed package of my job, and 40 of 45 accepted steps are `failed` for good and missing from the sum, while two workers that can run them serve on. With `recipe` it joins between two runs, and the next run gets 0 of 40 steps analysed. Bug 901 is back and still says `fixed`: 0.6.0 passes the first form. A load error fails the step, and the worker keeps its ranks (worker/execution/task_driver.py:373).

## Fix

None has landed.

## Test

`tests/known/cases/leads/joiner_without_a_package_fails_steps.py`, as an expected failure.
