# 4126: Worker crash at redistribution ends a living run

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One worker's crash in the first step after a redistribution ends a living run, if the solver holds the GIL (15 s steps) and a second simulation is waiting: the job stops after step 3 of 34 as `unconfirmed`, "rank 1 vanished". It passes without the redistribution, and passed once each without the crash and without the second simulation. By my reading the rank's only link is then to the lobby of the lost worker, so it is given up as unreachable (scheduler/membership/silent_ranks.py:36).

## Cause

Workers counted only the control links that named the present leg. A rank that had yet to hear of that leg had none, so it could be neither reached nor seen to die.

## Fix

Workers keep a rank's control links by its whole run. The rank leaves the old leg's links open until it has a new primary, and then detaches them. So on its way between two legs it is judged as at any other time.

## Test

`test_a_rank_that_stalls_there_outlives_its_lobby_although_another_simulation_waits` in `tests/simulated/jobs/test_borders.py`.

## Cost

A rank has two more links for a moment.
