# 5302: A state or a lag of one block's values mixes decompositions

State: open. Harm: wrong. Found by the fixer `legs`, a model, from leads in [4208](4208-states-of-two-decompositions-are-mixed.md) and of the tester `redistribution`.

## How it showed

A field of eight ones lies in two blocks, whose border moves from 2 to 4 to 6. `sums` has each block's sum, from `map_blocks`.
A running sum of `sums[:, 0]` gives 2, 4, 8, 12, 18, 24, with `since=0` and no warning. The first element of a running sum of `sums` starts afresh in each leg, and says why.
`sums - sums.lag(1)` and `derivative(sums)` give `[2, -2]` at each border, although the field is constant.
A dict and a recipe both did so, in one run on real processes. A running sum of `sums.sum(axis=1)` rightly goes on.

## Cause

From reading: `campaign/identity/decompositions.py` compares only the shapes of scans' states with those on a single block. It looks neither at lags nor at the arrays that lead to a state.

## Fix

None has been tried. Lags could be compared by shape too. An index could be judged by the share of the elements that it picks, which differs on a single block only if it picks among the blocks.

## Test

`test_a_sum_of_the_first_blocks_values_starts_afresh_on_other_blocks` in `tests/cluster/client/test_rebuilt_jobs.py`, as an expected failure.
