# 4821: Replay takes no particle output for no particles

State: open. Harm: wrong. Found by the tester `physicist`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`replay` of stock FBPIC output with fields every 5 iterations and particles every 20 says `ok`, 0 electrons and 0 charge on three steps in four. The time-averaged weight is 4.1e10 for about 1.6e11 (25 for 100 in the case). A species that was not written counts as empty, though a missing mesh raises, and FBPIC and WarpX write empty species with their records (datasets/openpmd.py:90). Conversely `result.shift` falls back to 0 on iterations without meshes (:143). The tester `outside` found it too.

## Fix

None has landed.

## Test

`tests/known/cases/physicist/replay_takes_no_particle_output_for_no_particles.py`, as an expected failure.
