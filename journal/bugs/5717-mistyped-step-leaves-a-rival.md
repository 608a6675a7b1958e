# 5717: After a run with a mistyped `first_step` that puts no step, a later restart with a gap starts afresh

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

## How it showed

Production puts steps 0 to 19. A run opens with `first_step=200`, and closes before its first put. Production puts 20 to 29, and 30 to 39 go unrecorded. The restart at 40 starts afresh, "since 2 earlier runs may have led up to step 40". Both are production's own, and one is the other's parent (G7, K4).

It showed in 2 of 2 runs, and the control passes. **It is a regression from b4ebbfcf,** which goes on from step 29. f548b603 fails too.

## Cause

From reading: since the fix of 5565, `parents._rivalries` takes any run that began at the step or later as proof that its ancestry came there, even one without a step. That lasts until production has passed step 200.

## Fix

A run that opened at a later step, and has left no step, time or state, proves nothing of its ancestry.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_an_empty_run_with_a_mistyped_first_step_leaves_no_rival` in `tests/unit/campaign/test_lineage.py`, and the tester's case.

## Cost

If that first step was right, and all steps up to it went unrecorded, a later trial is followed, as in `b4ebbfcf`.
