# 8011: A state behind values for each block mixes two decompositions

State: partly fixed. Harm: wrong. Found by the reader of the journal, a model.

## How it showed

A scan of the largest of the blocks' sums went on after a restart on other blocks, as `ok` and with no `reason`.

## Cause

Any reduction over the blocks was trusted to be the same on any blocks.

## Fix

A scan or lag belongs to its blocks if any array behind it has another shape on a single block. On other blocks it starts afresh and says so, unless it has a `version`. The lists of trusted calls are deleted.
The old state's own finding counts too, since a restart on a single block shows nothing. An earlier release has made none ([9401](9401-old-state-goes-on-on-a-single-block.md)).
What a function does with the chunks inside one call, such as subtracting each block's mean, or reducing its own values for each block, has no shape that could show it. That is not seen, since Dask's own reductions go through values for each block too.

## Test

`test_a_state_behind_values_for_each_block_needs_a_version_on_other_blocks` in `tests/unit/campaign/test_identity.py`. The test after it shows what is left, as an expected failure.

## Cost

A true sum of the blocks' sums needs a `version` or `adopt`. A recipe whose state is behind a `map` that changes the shape is traced once more, on a single block.

## What did not work

Trusting only sums, as the lags did, fails for a sum of the blocks' maxima. Deleting the trial on one block would have reset every state behind a `map`.

## What is left to try

A function could be run on made-up numbers, on the run's blocks and on a single one, and the values compared. That has not been built. It would compute a whole step on one worker at each such restart, and like the check of [8018](8018-a-false-elementwise-passes-the-sample.md) it would only be a sample.
