# 4406: Particle steps fail until ranks are spread

State: open. Harm: lost. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. Two neighbouring ranks hold 30 MB of particles each, on four workers of 400 MB. About the first 14 of 40 steps are `accepted` and then `failed`, though the same steps fit once the ranks are spread. The worker refuses the tile instead of leaving it on the rank (worker/ingest/excess.py:142).

## Fix

None has landed.

## Test

`tests/known/cases/leads/particle_steps_fail_until_ranks_are_spread.py`, as an expected failure.
