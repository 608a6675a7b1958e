# 4202: Branch deletes its parents checkpoints

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A named simulation's last checkpoints are deleted from the directory once another named simulation has branched off from an earlier checkpoint of it and the room (`--keep-states`, or 100 checkpoints) is full. They even go first. `base` (0 to 39), `variant` (from 10), then `base` at 40: 126 for 861, and `step-39-…` is gone for good. The manual keeps "the last two checkpoints of every simulation ... beyond `--keep-states`". A run that another follows never counts as a head (protocol/state/side_states.py:74).

## Fix

None has landed.

## Test

`tests/known/cases/operator/branch_deletes_its_parents_checkpoints.py`, as an expected failure.
