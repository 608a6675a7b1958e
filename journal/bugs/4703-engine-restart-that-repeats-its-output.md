# 4703: Engine restart that repeats its output

State: open. Harm: lost. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A code that writes its output again at the restart's iteration (`warpx.write_diagnostics_on_restart = 1`) loses a whole checkpoint interval from every state at every restart: 1060 for 1360, although "Saved the states after step 10" was said and "a restart needs no other setting". Iteration 100 becomes `first_step=10`, which needs the state after 9, and the engine had marked 10 (native/engine/settings.py:77). The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_restart_that_repeats_its_output.py`, as an expected failure.
