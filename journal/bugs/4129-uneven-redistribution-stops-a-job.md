# 4129: Uneven redistribution stops a job

State: open. Harm: stops. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. With a tenth more memory than planned, a redistribution that gives one rank nearly everything ends a job's results, its alert's too: none for 15 of 20 steps. `wait_for_analysis` holds the rank for its whole timeout and only says False, and `job.ending` is `closed`. A reader does get `JobRefused` with the figures. The whole job is refused for the leg, since its time average no longer fits (scheduler/placement/memory_plan.py:81).

## Fix

None has landed.

## Test

`tests/known/cases/leads/uneven_redistribution_stops_a_job.py`, as an expected failure.
