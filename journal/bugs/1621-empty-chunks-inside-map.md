# 1621: Inside `map`, a selection gives NaN if some rank has no part in it

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

`a[a > 1].std()` was NaN as `ok` on 8 ranks, and right on one. `cumsum` of a selection lost columns, and `np.argwhere(a > 1).max(0)` failed. 0.5.0 has it too.

A sweep of 7 selections under 87 operations then showed two more: `s.sum() / s.size` and `np.cov(s)` were NaN as `ok`.

## Cause

A selection has an empty chunk where nothing is selected. Dask divides by its count while it combines moments, and hands its missing last element on in a running sum. It also gives an unknown length as NaN.

## Fix

While the function is traced, corrected helpers stand in for Dask's (`graph/dask/reductions.py`). Functions and methods all call those, so every spelling is covered.
The analyst's code gets a lazy count in place of a NaN in `shape` or `size` (`graph/dask/lengths.py`). `np.cov` of a selection is refused.

After that the sweep had no wrong value. Dask still refuses many operations on a selection, and fails the step for the extreme of a 2-D selection over both axes.

## Test

`test_selections_and_ties_inside_map_do_not_depend_on_the_ranks` and the test after it in `tests/unit/graph/test_mistakes.py`.

## Cost

A function that looks for NaN in a selection's `shape` now meets a Dask array there.

## What did not work

Replacing `np.std` alone, as [873](873-numpy-calls-inside-map.md) did for other calls, would have missed `a.std()` and `da.std(a)`.
