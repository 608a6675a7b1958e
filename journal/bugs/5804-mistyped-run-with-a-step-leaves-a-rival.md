# 5804: After a run with a mistyped `first_step` that puts one step, a later restart with a gap starts afresh

State: fixed. Harm: lost. Found by the tester `chains`, a model.

## How it showed

This is 5717, but the mistake is noticed only after a step. Production puts 0 to 19. A run says `first_step=200` for 20, and puts one step at the time 20. Production puts 20 to 29, and 30 to 39 go unrecorded. The restart at step 40, time 40, starts afresh, "since 2 earlier runs may have led up to step 40". One is the other's parent (G7, K4).

It showed in 2 of 2 runs, and the control passes. **It is a regression from b4ebbfcf,** which goes on from step 29. f548b603 fails too.

In the control, which is 5717's story, the analysis goes on from step 29, but its `reason` offers to adopt the older state of step 19.

## Cause

From reading: `parents._rivalries` passes over a run that began beyond the step only if it `is_empty`. This one's own time, 20 at step 200, shows that its ancestry never came to the time 40.

## Fix

A restart that corrects `first_step` begins at the same time as the mistaken run, but at another step. So one of the two is wrong. If that time is a likely next one after the earlier step's checkpoint, the run with the later step proves nothing of its ancestry (`parents._was_corrected`).

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_run_whose_first_step_was_corrected_leaves_no_rival` in `tests/unit/campaign/test_lineage.py`, and the tester's case. `test_a_later_run_with_the_same_first_time_may_be_the_mistake` guards the opposite mistake.

## Cost

From reading: without times, or if the correction has another first time, nothing tells this from 5565. The restart then still starts afresh, and offers both states.

## What did not work

Two simpler rules were rejected on paper. The parent's pace alone would take a true run for mistyped if its time step had shrunk unrecorded. Equal first times alone would trust a later run that said 20 for 30. Either could follow the wrong run.
