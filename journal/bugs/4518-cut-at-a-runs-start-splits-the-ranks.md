# 4518: Cut at a runs start splits the ranks

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A cut of the scheduler's machine for 2 to 5 s, just as a run is installed, keeps that whole simulation out for good. After the heal the status is `healthy`, "waiting for ranks 0, 1 to join", although they are there. The random soak hit it by itself, once in about 30 run starts with a fault. The ranks in that machine's lobby are directed to a run that the stand-in never hears of, and keep its id as their cohort (bridge/state_machine.py:442, 470). The others have none, so the two cohorts never make a run (scheduler/membership/cohorts.py:50).

## Fix

A rank remembers its cohort from before a run, until an admitted step shows that all ranks have heard of that run.
The scheduler puts a partial cohort of such ranks back with their earlier one, unless a rank's number would then come twice (`_undo_false_starts` in `scheduler/membership/rendezvous.py`).

## Test

`test_ranks_find_each_other_after_a_run_of_which_only_some_have_heard` in `tests/simulated/recovery/test_half_faults.py`.

## Cost

One more field in `Join`.

## What did not work

Taking the new cohort only at some later message was not built. Whichever message that is, a cut can let only some ranks hear it.
