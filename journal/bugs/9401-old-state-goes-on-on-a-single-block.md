# 9401: An earlier release's state behind values for each block goes on on a single block

State: partly fixed. Harm: wrong. Found by the tester of the fixes to campaigns, a model.

## How it showed

0.8.0 saved a time average of the largest of two blocks' sums. A restart on three ranks started afresh, as it should. A restart on one rank went on from that state, with `since=0` and no word of the blocks.

## Cause

The fix of [8011](8011-a-state-of-blocks-mixes-two-decompositions.md) compares a recipe on the run's blocks with the same on a single block, which shows nothing if the run has only one. It then relies on the old state's own finding, and earlier releases made none for a reduction.

## Fix

At a restart on a single block from other blocks, the recipe is also traced on two halves, once for each axis. The old run has divided some axis. So if *every* axis shows values for each block, the state starts afresh and says so.

Halved blocks had been rejected on paper, since a recipe that needs a whole axis, as an FFT does, would have lost its state. But a recipe that refuses an axis' halves shows that the old run left this axis whole too. So such an axis does not count.

## What stays open

A recipe may have values for each block along some axes only. An earlier release's state then still goes on unnoticed, if the old run divided such an axis and the restart does not.
The state knows only a digest of its blocks, so nothing tells that run from one which left the axis whole, and whose state is sound. Starting afresh in both cases was tried, and was [worse](9965-a-sound-state-starts-afresh-for-an-undivided-axis.md).

## Test

`test_nor_does_one_that_an_earlier_release_has_not_judged_go_on_on_a_single_block` in `tests/unit/campaign/test_identity.py` was the expected failure.
`test_an_unjudged_state_starts_afresh_only_if_any_division_gives_values_for_each_block`, after it, has two axes, an FFT and a plain sum. Its last case shows what is left, and is an expected failure.

## Cost

At such a restart, a recipe that uses `map`, or `map_blocks` with `chunks`, is traced twice more for each axis. That was not timed.
States of 0.5.0 and earlier have no digest of their blocks, and go on as before.
