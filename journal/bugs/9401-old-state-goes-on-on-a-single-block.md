# 9401: An earlier release's state behind values for each block goes on on a single block

State: fixed. Harm: wrong. Found by the tester of the fixes to campaigns, a model.

## How it showed

0.8.0 saved a time average of the largest of two blocks' sums. A restart on three ranks started afresh, as it should. A restart on one rank went on from that state, with `since=0` and no word of the blocks.

## Cause

The fix of [8011](8011-a-state-of-blocks-mixes-two-decompositions.md) compares a recipe on the run's blocks with the same on a single block, which shows nothing if the run has only one. It then relies on the old state's own finding, and earlier releases made none for a reduction.

## Fix

If the blocks have changed, the recipe is also traced on two halves, once for each axis that the restart leaves undivided. If any of those shows values for each block, the state starts afresh and says so.
That also cures a restart which divides only other axes than the old run did.

Halved blocks had been rejected on paper, since a recipe that needs a whole axis, as an FFT does, would have lost its state. But a recipe that refuses an axis' halves shows that the old run left this axis whole too. So a refusal counts as no finding.

## Test

`test_nor_does_one_that_an_earlier_release_has_not_judged_go_on_on_a_single_block` in `tests/unit/campaign/test_identity.py` was the expected failure.
`test_an_unjudged_state_is_judged_along_each_axis_that_the_restart_leaves_whole`, after it, has two axes, an FFT and a plain sum.

## Cost

At a restart on other blocks, a recipe that uses `map`, or `map_blocks` with `chunks`, is traced twice more for each undivided axis, on one block and on two. That was not timed.
A state knows only a digest of its blocks. So it starts afresh even if its values for each block lie along an axis that neither run has divided. A `version` or `adopt` takes it up.
States of 0.5.0 and earlier have no such digest, and go on as before.
