# 4516: Hung worker keeps compiling the recipe

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

If the mount hangs on the one machine that last compiled a recipe, that recipe (here a priority-1 alert that reads its threshold from a file) misses the whole next run: 447 of 447 steps skipped in 90 s, with two healthy machines idle. The status says `healthy`, waiting for "a job", and nothing names the worker. The compiler is always the same worker, whatever its speed (worker/execution/helpers.py:390-399), and helper processes are never timed or tried elsewhere. The same hang on another machine does no harm. 0.6.0 has it too.

## Fix

A worker on a second machine starts compiling too after 10 s, and one on a third after 20 s (`worker/execution/compilers.py`). The scheduler takes the first job that it is offered, and the next run begins with that worker.
Only the first compiler's error refuses the recipe, since it may just be slow while another lacks a module.

Helper processes that resume or save a state on a hung machine are still not tried elsewhere. No case shows that yet.

## Test

`test_another_machine_compiles_a_recipe_that_hangs_on_its_own` in `tests/simulated/jobs/test_campaigns.py`.

## Cost

A recipe that takes over 10 s to compile runs on up to three machines at once.
