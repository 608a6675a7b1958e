# 1651: A sliced state behind a halo is lost on fewer ranks

State: fixed. Harm: lost. Found by the third tester of the operator's tools. 0.5.0 does not have this bug, which came with the fix of [331](331-sliced-state-of-format-1.md).

## How it showed

`time_average(u).map(lambda s: s.map_overlap(np.abs, depth=1))[:, 1]` went from 6 ranks to 2 with an unchanged recipe. Its state could not be read, since "only a part of it was kept".

## Cause

A new chunk that shared nothing with the old state was taken for a wider slice. Here it was only a neighbour's halo.

## Fix

This bug, [1641](1641-sliced-lag-on-other-ranks.md) and [1647](1647-padded-state-reset-by-an-edit.md) have one rule: an analysis that needs the same elements reads nothing that a partial state lacks, whichever chunks it computes.
So such a chunk is filled with zeros, like the rest of a larger one. The check stays for an edited analysis, and for format 1, whose signature does not tell what was needed. The tester's case passes.

## Test

The cases `halo of ...` of `test_a_scan_misses_no_step_on_larger_blocks_though_only_a_part_was_kept` in `tests/unit/campaign/test_earlier_lags.py`.

## Cost

None that was measured. [1861](1861-older-state-with-a-halo.md) covers an edit, and the first restart after 0.4.0.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
