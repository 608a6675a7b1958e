# 4103: Job vanishes at redistribution

State: open. Harm: lost. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`submit` returns a dict's job while one rank has called `redistribute` and another is 6 s behind, and the job then vanishes: 0 results for 90 accepted steps, it is not in `client.jobs()`, and nobody is told. `submit` answers after 3 s although the job has not started (scheduler/jobs/requests.py:154), and `end_leg` discards every unstarted job, but only recipes are made again (scheduler/jobs/recipes.py:301). 0.6.0 has no `redistribute`.

## Fix

None has landed.

## Test

`tests/known/cases/clients/job_vanishes_at_redistribution.py`, as an expected failure.
