# 5802: A member of a scan of three loses its state, since the member that is ahead takes all places

State: fixed. Harm: lost. Found by the tester `chains`, a model.

Superseded: [the states of other lines of runs are no longer ranked](../places-for-states.md).

## How it showed

There is no directory. Three unnamed members each have their own even time step, and put steps 0 to 9. The first goes on to 32, and the second to 19. The third's restart at 10 finds its run, but starts afresh: its state is gone (G7, K4). Nobody made a mistake, two side states were needed, and the manual promises three.

Named members lose it too, if one of them had a short first try: A puts 0 to 9, B puts 3 steps, B starts over and puts 0 to 22, C puts 0 to 9, and A restarts. That is `operator/second_try_pushes_a_member_out.py`.

Each story showed in 2 of 2 runs, and both controls pass. **It is a regression from b4ebbfcf,** which passes both. f548b603 fails too.

## Cause

From reading: `side_states._last_states` gives the rank -1 to as many as three states of a head that `_is_furthest` among its namesakes. Its older checkpoints thus go before every other member's last one. Nothing checks that a namesake's times look like a forgotten `first_step`, or that it even ran later.

## Fix

The reading was right. The furthest run now goes first only if a later namesake has counted from 0, and has no clock of its own (`side_states._may_be_forgotten`). Otherwise its older states come just after the last checkpoint of each other run.

## Test

[A marked state is no longer pushed out](../places-for-states.md). A later run that finds no place is told so.
`test_runs_that_forget_their_first_step_get_only_the_places_that_are_left` and `test_no_run_of_a_random_campaign_takes_a_marked_state_of_another_name` in `tests/unit/campaign/test_side_states.py`.

Up to 0.7.0: `test_the_member_that_has_gone_on_furthest_leaves_the_others_their_places` and the two after it, in `tests/unit/campaign/test_lineage.py`. All three fail without the fix. The next two guard the other side.

## Cost

Mistaken runs whose times part from the true run's count as members, so three of them push out its older checkpoint, and four its last. Later unnamed members without times, or with the furthest one's, still count as mistakes: the calls are the same.
