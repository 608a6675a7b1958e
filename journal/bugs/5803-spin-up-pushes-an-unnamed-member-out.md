# 5803: An unnamed member of a scan of four still loses its state to the spin-up

State: fixed. Harm: lost. Found by the tester `chains`, a model.

Superseded: [the states of other lines of runs are no longer ranked](../places-for-states.md).

## How it showed

This is 5715 without names. There is no directory. A spin-up puts the times 0 to 9. Four members count their steps from 0 and their time from 10, with the time steps 2, 3, 4 and 5. The first one's restart at 10 finds its run, but starts afresh, since the spin-up's state has its place (G7, K4).

It showed in 2 of 2 runs, and the control passes. **It is a regression: f548b603 and b4ebbfcf pass.**

## Cause

From reading: the fix of 5715 has `side_states._forgotten_origins` compare names, and all unnamed runs are namesakes. Four runs that forget `first_step`, each with another time step, would make the same calls. So this may be a cost of the fix of 5324, but no entry names it.

## Fix

The fix of 5324 had caused this. Runs that begin together and then have other times now count as members of a scan, since repeats of one mistake would have one clock (`side_states._may_be_forgotten`).

## Test

[A marked state is no longer pushed out](../places-for-states.md). A later run that finds no place is told so.
`test_runs_that_forget_their_first_step_get_only_the_places_that_are_left` and `test_no_run_of_a_random_campaign_takes_a_marked_state_of_another_name` in `tests/unit/campaign/test_side_states.py`.

Up to 0.7.0: `test_a_spin_up_takes_no_place_from_members_with_clocks_of_their_own` in `tests/unit/campaign/test_lineage.py`, with a short and a long spin-up. Both fail without the fix.

## Cost

Four mistaken runs that each have other time steps push the true state out again. Unnamed members that all have the same times still leave a place to their spin-up.

## What did not work

The first version passed the unit test and failed the tester's case. Memory is also pruned as a run begins, when the new member has too few times to have parted from any. Such a run now counts only if no other shows more, and the test prunes at that moment too.
