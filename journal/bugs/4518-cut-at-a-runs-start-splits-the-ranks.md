# 4518: Cut at a runs start splits the ranks

State: open. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A cut of the scheduler's machine for 2 to 5 s, just as a run is installed, keeps that whole simulation out for good. After the heal the status is `healthy`, "waiting for ranks 0, 1 to join", although they are there. The random soak hit it by itself, once in about 30 run starts with a fault. The ranks in that machine's lobby are directed to a run that the stand-in never hears of, and keep its id as their cohort (bridge/state_machine.py:442, 470). The others have none, so the two cohorts never make a run (scheduler/membership/cohorts.py:50).

## Fix

None has landed.

## Test

`tests/known/cases/core/cut_at_a_runs_start_splits_the_ranks.py`, as an expected failure.
