# 1406: A rollback is judged by the pace of the steps that it abandons

State: fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

The time step collapsed after step 29 of 40, and a rollback to 30 went well. The link at 40 had no time, since it died or its recipe raised, and the next began at 35 or 45. That went on from the abandoned run. Version 0.5.0 was right.

## Cause

The fix of [1402](1402-rollback-taken-for-a-mistake.md) expected the rollback's first time at the collapsed pace, so the rollback was still doubted. The link without a time then made the wrong guess final, as in [1401](1401-empty-link-makes-a-guess-final.md).

## Fix

A first step is also believed if the clock leads to the run's first time at the run's own pace.

One case outlasted that. A new phase counted from 0 with a clock that went on, a link without any time began at the old phase's last step number, and the next began at yet another step. It went on from the old phase's state.
Such an empty link has built nothing on its guess, so its choice now stays open. A restart at an earlier step passes over it. One that follows it gets its rivals (`Segment.decides_for`), and its first time then links the empty run anew.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_no_time_chooses_between_two_candidates` and `test_a_restart_follows_the_run_that_it_names_whatever_its_name_and_time` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_rollback_is_believed_though_the_time_step_had_collapsed_just_after_its_checkpoint` and `test_a_new_phase_outlasts_a_link_without_a_step` in `tests/unit/campaign/test_lineage.py`. `test_a_link_without_a_step_leaves_that_choice_to_the_next` in `tests/simulated/jobs/test_campaigns.py` has the states.

## Cost

None that was measured. The clock is extrapolated across the empty link, so its pace must not be wrong by half the distance between the two candidates. No stored format changes.

## What did not work

Having the restart follow the rival directly was rejected on paper: if the empty link was a rollback, the steps that it abandoned would come back.
The first version passed over an empty link only if that had rivals of its own, and so failed for two empty links in a row.
