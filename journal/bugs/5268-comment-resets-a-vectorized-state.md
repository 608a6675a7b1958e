# 5268: A new comment resets a state whose function calls a `numba.vectorize`

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

One line of comment is added at the recipe's top between two batch jobs. The sum starts afresh, "since its definition has changed": 5 since step 5, for 10 since step 0 (K7). It showed in three of three setups, with and without a signature, and through an `njit` function that calls it. `guvectorize` and `njit` go on. The control without the comment passes.

## Cause

A `DUFunc` that has been copied has no `__wrapped__`, so `_parts_of_object` (campaign/identity/digests.py) passes over its case for Numba. By reading, it then digests Numba's own pickle, which has the code's line numbers.

## Fix

A `DUFunc` counts by its Python function and its options, like Numba's other functions.

## Test

`test_a_comment_does_not_count_above_a_function_that_numba_vectorises` in `tests/unit/campaign/test_identity.py`.

## Cost

None.
