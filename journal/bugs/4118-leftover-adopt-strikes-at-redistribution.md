# 4118: Leftover adopt strikes at redistribution

State: open. Harm: wrong. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An `--adopt sum=step-19-…` that stays in the batch script ("it does nothing ... at an earlier" checkpoint) swaps the state in mid-run: after a rollback to step 10, a `redistribute` before step 20 adopts the abandoned, blown-up state. The sum goes from 190 at step 19 to 5000000253 at step 22 (true: 253), `ok`, with no `reason`. A regrid interval that divides the checkpoint interval gives that coincidence. Each leg's first step is taken for a restart's (scheduler/jobs/recipes.py:379). New since 0.6.0.

## Fix

None has landed.

## Test

`tests/known/cases/operator/leftover_adopt_strikes_at_redistribution.py`, as an expected failure.
