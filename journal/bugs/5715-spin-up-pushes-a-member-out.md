# 5715: A named member of a scan of four loses its state to the spin-up

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

Superseded: [the states of other lines of runs are no longer ranked](../places-for-states.md).

## How it showed

There is no directory. A run named `spin-up` puts the times 0 to 9. The members A to D each count their steps from 0, and their time from 10. A's restart at step 10 starts afresh, since its state is gone from memory (G7, K4). Memory does keep three side states, as the manual says, but one is now the spin-up's.

It showed in 2 of 2 runs, and the control passes. **It is a regression: f548b603 and b4ebbfcf pass.**

## Cause

From reading: `side_states._forgotten_origins` takes D for a run that forgot `first_step`, although it has a name of its own, and puts the spin-up's state before those of the members.

## Fix

The fix of 5324 had caused this. A run can have forgotten to go on only from a state of its own name.

## Test

[A marked state is no longer pushed out](../places-for-states.md). A later run that finds no place is told so.
`test_runs_that_forget_their_first_step_get_only_the_places_that_are_left` and `test_no_run_of_a_random_campaign_takes_a_marked_state_of_another_name` in `tests/unit/campaign/test_side_states.py`.

Up to 0.7.0: `test_a_spin_up_takes_no_place_from_a_named_member` in `tests/unit/campaign/test_lineage.py`, and the tester's case.

## Cost

Mistaken runs that each have a name of their own push the true state out, as they did before.
