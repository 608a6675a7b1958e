# 3481: A mean is made anew for each staggered block that it meets

State: fixed. Harm: promise. Found by timing twelve ordinary expressions on blocks that line up and on blocks that do not.

## How it showed

On 4,096 staggered blocks, `x - x.mean(axis=1, keepdims=True)` had 1.5 million tasks, against 12,820 on blocks that line up. It compiled 84 times as slowly.
A mean over two axes gave 1.7 million tasks.

## Cause

A reduction is asked for the regions that its users need, and equal regions share their tasks. Staggered blocks each need a slightly different region, so each was reduced apart.

## Fix

The regions that are asked for in one cell are reduced together, and then picked from that (`Reduction._shared`). Only the indices that some region has on an axis are read.
The two expressions now have 74,000 and 35,000 tasks.

## Test

`test_a_mean_that_meets_staggered_blocks_again_is_not_made_anew_for_each_block` in `tests/unit/graph/test_templates.py`.
