# 4718: Engine aborts the simulation at its last output

State: open. Harm: stops. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

The engine kills WarpX at its very last iteration, before the final checkpoint is written if that diagnostic is listed later (only `chk000000` was left). With `live.intervals = 35::10` the last output that WarpX adds by default, at 80, gives SIGABRT with "Interval is 10, but iteration 80 follows 75". So would a stop at 76 to 79. With a range, `40:60:10`, the end at 100 does (argument `range`). Neither is in the list of what the engine cannot carry (native/engine/settings.py:86).

## Fix

None has landed.

## Test

`tests/known/cases/physicist/engine_aborts_the_simulation_at_its_last_output.py`, as an expected failure.
