# 1201: A run without a job hides a hang from the next

State: fixed. Harm: lost. Found by the record tester. 0.5.0 has it too.

## How it showed

A recipe's scan had one task of 30 s, at step 3 of a run. A short run came and went before the hang was noticed, and so got no job.
The third run went on from the state after step 2, and the accepted steps 3 to 5 never entered the sum. There was no fault.

## Cause

With the fix of [308](308-hung-recipe-leaves-steps-out.md), an analysis waits for its hung pipeline of the run before. It looked only at the run that its own follows, which here was the one without a job.

## Fix

It looks back along its ancestry, past the runs that no job has served (`back_to_served` in `protocol/state/lineage.py`). It waits only for steps that none of those runs has rolled back.

## Test

`tests/simulated/jobs/test_unserved_runs.py`, which the tester wrote.

## What did not work

Nothing else was tried.
