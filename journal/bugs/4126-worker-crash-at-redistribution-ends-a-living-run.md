# 4126: Worker crash at redistribution ends a living run

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One worker's crash in the first step after a redistribution ends a living run, if the solver holds the GIL (15 s steps) and a second simulation is waiting: the job stops after step 3 of 34 as `unconfirmed`, "rank 1 vanished". It passes without the redistribution, and passed once each without the crash and without the second simulation. By my reading the rank's only link is then to the lobby of the lost worker, so it is given up as unreachable (scheduler/membership/silent_ranks.py:36).

## Fix

None has landed.

## Test

`tests/known/cases/clients/worker_crash_at_redistribution_ends_a_living_run.py`, as an expected failure.
