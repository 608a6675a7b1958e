# 4137: Lower particle job holds up redistribution

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A slow lower-priority job on particles makes a top-priority alert skip 133 to 150 of 200 steps (about 30 s) at one redistribution. If the equally slow job reads a field, the alert skips at most 25. The rank leaves its leg only when no step is pending, and particle steps stay pending until the slow job has room (bridge/run/run_session.py:84). Nothing hangs, unlike in the known one.

## Fix

None has landed.

## Test

`tests/known/cases/clients/lower_particle_job_holds_up_redistribution.py`, as an expected failure.
