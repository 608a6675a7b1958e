# 5302: A state or a lag of one block's values mixes decompositions

State: fixed. Harm: wrong. Found by the fixer `legs`, a model, from leads in [4208](4208-states-of-two-decompositions-are-mixed.md) and of the tester `redistribution`.

## How it showed

A field of eight ones lies in two blocks, whose border moves from 2 to 4 to 6. `sums` has each block's sum, from `map_blocks`.
A running sum of `sums[:, 0]` gives 2, 4, 8, 12, 18, 24, with `since=0` and no warning. The first element of a running sum of `sums` starts afresh in each leg, and says why.
`sums - sums.lag(1)` and `derivative(sums)` give `[2, -2]` at each border, although the field is constant.
A dict and a recipe both did so, in one run on real processes. A running sum of `sums.sum(axis=1)` rightly goes on.

## Cause

From reading: `campaign/identity/decompositions.py` compares only the shapes of scans' states with those on a single block. It looks neither at lags nor at the arrays that lead to a state.

## Fix

`campaign/identity/block_values.py` pairs each array behind an analysis with the one on a single block. An array has values for each block if the two shapes differ, and an index picks among the blocks if it takes another share of the elements there.
A scan behind such an index starts afresh on other blocks, and says why. Lags and windows of either kind of array fill up again, while the analysis' scans go on.

A dict's first leg had no digest of its blocks, so its first redistribution always counted as a change. It has one now. Otherwise the new rule would have reset states on blocks that had stayed the same.

These limits remain, from reading:

- A reduction over the blocks is trusted. No shape tells `sums.max(axis=1)`, which depends on the blocks, from `peaks.max(axis=1)`, which does not. So is an index after `sort` or `cumsum`, and one inside the analyst's function.

The first version also emptied lags of which only the sum over the blocks counts (5753).

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_no_state_or_lag_mixes_the_values_of_other_blocks_in_a_later_leg` and `test_no_state_or_lag_mixes_the_values_of_other_blocks_at_a_restart` in `tests/cluster/client/test_rebuilt_jobs.py`.

Up to 0.7.0: `test_no_state_or_lag_mixes_the_values_of_other_blocks` in `tests/cluster/client/test_rebuilt_jobs.py`. It replaces the expected failure, and also has five analyses that must go on.

## Cost

On new blocks, a job with lags and with a `map` or `map_blocks(chunks=)` is traced twice more, as one with scans already was. The digest covers all arrays, so new blocks of another array reset such a state too.

## What did not work

We dropped a rule that needed no second trace: to suspect any traced array with equal chunks, as many as its input has. It would have reset a state of `map(lambda a: a[::2])`.
