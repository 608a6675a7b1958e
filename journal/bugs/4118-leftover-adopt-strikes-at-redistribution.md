# 4118: Leftover adopt strikes at redistribution

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An `--adopt sum=step-19-…` that stays in the batch script ("it does nothing ... at an earlier" checkpoint) swaps the state in mid-run: after a rollback to step 10, a `redistribute` before step 20 adopts the abandoned, blown-up state. The sum goes from 190 at step 19 to 5000000253 at step 22 (true: 253), `ok`, with no `reason`. A regrid interval that divides the checkpoint interval gives that coincidence. Each leg's first step is taken for a restart's (scheduler/jobs/recipes.py:379). New since 0.6.0.

## Cause

Each leg's first step was taken for the step at which the job begins.

## Fix

Rule 4 of [one record for each job](../one-record-for-each-job.md): a job that has had steps in this run adopts nothing.

## Test

`test_a_redistribution_at_the_step_of_an_abandoned_state_does_not_adopt_it` in `tests/cluster/campaign/test_adopting.py`.

## Cost

See the design's entry.
