# 4829: Replay leaves out a curved grids coordinates

State: open. Harm: promise. Found by the tester `outside`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A curved grid's R(y, x), or any variable that CF's `coordinates` names, is in a replay neither a label nor an array: "there is no array 'R'" (datasets/files.py:96).

## Fix

None has landed.

## Test

`tests/known/cases/outside/replay_leaves_out_a_curved_grids_coordinates.py`, as an expected failure.
