# 4516: Hung worker keeps compiling the recipe

State: open. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If the mount hangs on the one machine that last compiled a recipe, that recipe (here a priority-1 alert that reads its threshold from a file) misses the whole next run: 447 of 447 steps skipped in 90 s, with two healthy machines idle. The status says `healthy`, waiting for "a job", and nothing names the worker. The compiler is always the same worker, whatever its speed (worker/execution/helpers.py:390-399), and helper processes are never timed or tried elsewhere. The same hang on another machine does no harm. 0.6.0 has it too.

## Fix

None has landed.

## Test

`tests/known/cases/core/hung_worker_keeps_compiling_the_recipe.py`, as an expected failure.
