# 5713: A chain with one checkpoint in each batch job starts afresh beside an earlier simulation

State: fixed. Harm: lost. Found by the tester `restarts`, a model.

The choice of a parent that is described here has been [replaced](../stated-parents.md).

## How it showed

Time steps are adaptive, there are no names, and each batch job marks one checkpoint, at its end. A simulation puts steps 0 to 29, and 30 to 59. A second one in the same directory puts 0 to 19, and restarts at 20. Only it has a checkpoint there, yet the restart starts afresh, since its time "fits another run too" (G7, K4, K6). The manual brings back only a run that "marks no checkpoints", and 5323 says that a mark avoids this.

It showed in 2 of 2 runs, and the control passes. **It is a regression: f548b603 and b4ebbfcf pass.** It showed without a directory too.

## Cause

From reading: `contenders._marks_checkpoints` discounts every mark at which any run began. With one checkpoint in each job, that is every mark of a run that was restarted.

## Fix

The fix of 5323 had caused this. A run contends as unmarked only if it has no mark at all, and the preferred run has none at that step.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md). This story has two, so without `follows` or `forget` it starts afresh, and says why.
`test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_a_run_whose_only_mark_was_restarted_from_is_no_contender` in `tests/unit/campaign/test_lineage.py`, and the tester's case.

## Cost

A restart leaves a mark in its parent too, so 5323 was open again for runs that have been restarted from. Its entry says what is left of that.
