# 5805: A named member of a scan of four loses its average, if the last member ends with a stray time

State: fixed. Harm: lost. Found by the tester `chains`, a model.

Superseded: [there are no stray times or tentative states any more](../new-clocks.md).

## How it showed

There is no directory. The members A to D put steps 0 to 9, and D one more, whose time is 0. A's restart at 10 starts afresh, with 10 for 5 (G7, K4). The manual promises three side states, and only two members keep theirs.

It showed in 3 of 3 runs, and the control passes. **It is a regression: f548b603 and b4ebbfcf pass.**

## Cause

From reading: since the fix of 4213, `side_states.worth_keeping` puts a tentative state before all side states. That trades a member's whole average for one step that may never count. The entry of 4213 says that it takes such a place, but neither its cost nor the manual does.

## Fix

A tentative state gets only a place that no other state wants.

## Test

[A marked state is no longer pushed out](../places-for-states.md). A later run that finds no place is told so.
`test_runs_that_forget_their_first_step_get_only_the_places_that_are_left` and `test_no_run_of_a_random_campaign_takes_a_marked_state_of_another_name` in `tests/unit/campaign/test_side_states.py`.

Up to 0.7.0: `test_a_stray_time_takes_no_members_only_place` in `tests/unit/campaign/test_lineage.py`, and the tester's case.

## Cost

If all three places are taken, a restart between a new clock's first two steps begins its average with the second, as in the open part of 4213.
