# 4615: Write inside map is dropped

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

Five functions under `map` gave another answer than NumPy, as `ok`: `out=a[0]` 66 for 120, `a.real[0] = 5` 66 for 80, a slice that was written and used beside its array 67.5 for 45.5, a slice that was taken before a write 66 for 60, and a 0-d operand that was changed afterwards 132 for 66.

## Cause

The fix of 1635 refused only a write whose outcome was never used, and left the rest to Dask's meaning. Dask also keeps a 0-d operand by reference.

## Fix

`graph/dask/lost_writes.py` follows the memory that each array would have in NumPy. It repeats each view on a mapping of one byte for each cell, which is never touched, and `np.shares_memory` says exactly which arrays a write would have changed. Using one of those is refused. Operators, indices and `clip` get copies of their NumPy operands.

## Test

`test_random_views_and_writes_give_numpys_answer_and_are_refused_only_if_dask_may_differ` runs 300 random functions, and `test_an_operand_counts_as_it_was_on_its_line` the operands. Both are in `tests/unit/graph/test_writes_and_initials.py`. The test that demanded Dask's answer now demands the refusal.

## Cost

A function that counted on Dask's meaning, such as `before = state; state += x; state - before`, is refused until it says `.copy()`. A write behind a mask, or to a reshaped slice, counts for the whole array or slice.

## What else was tried or weighed

Giving NumPy's answer by writing back through each view would have changed the results of functions that were written for Dask, with no word. The two meanings conflict, so it is an ambiguity.
Dask's own functions, such as `da.transpose(a)` or `da.add(out=)`, keep Dask's meaning, since whoever calls them has chosen it.
