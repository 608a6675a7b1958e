# 9401: An earlier release's state behind values for each block goes on on a single block

State: open. Harm: wrong. Found by the tester of the fixes to campaigns, a model.

## How it showed

0.8.0 saved a time average of the largest of two blocks' sums. A restart on three ranks started afresh, as it should. A restart on one rank went on from that state, with `since=0` and no word of the blocks.

## Cause

The fix of [8011](8011-a-state-of-blocks-mixes-two-decompositions.md) compares a recipe on the run's blocks with the same on a single block, which shows nothing if the run has only one. It then relies on the old state's own finding, and earlier releases made none for a reduction.

## Fix

None. The run could be compared with one on halved blocks, but a recipe that needs an undivided axis, as an FFT does, would then count as tied to its blocks and lose its state. That was rejected on paper.

## Test

`test_nor_does_one_that_an_earlier_release_has_not_judged_go_on_on_a_single_block` in `tests/unit/campaign/test_identity.py` is an expected failure.
