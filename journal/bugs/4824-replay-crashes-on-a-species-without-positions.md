# 4824: Replay crashes on a species without positions

State: open. Harm: stops. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`replay` ends in an IndexError traceback on a species with a constant record and no `position`. openPMD-api writes that, and the engine carries it (datasets/openpmd.py:95).

## Fix

None has landed.

## Test

`tests/known/cases/outside/replay_crashes_on_a_species_without_positions.py`, as an expected failure.
