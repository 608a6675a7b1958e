# 1491: An assignment under a lone mask inside `map` writes one block only

State: fixed. Harm: wrong. Found by the second tester of the language's fixes.

## How it showed

Inside `map`, `a[bad] = a[0, :1] + 100` with a one-dimensional mask of the data gave the row `[100, 100, 6, 7]` where NumPy gives four times 100, with the status `ok`.
`a[bad, :]` was right. 0.5.0 has the bug too.

## Cause

Under a lazy mask, Dask does not repeat a value's axis of length 1 over the later blocks. The fix of [1382](1382-masked-assignment-in-map.md) turns the mask into indices, but only in a key that is a tuple.

## Fix

A one-dimensional lazy key of an array with more axes is put in a tuple, if the value has axes. It then takes the same way as `a[bad, :]`.

## Test

`test_a_value_of_length_one_fills_every_block_under_a_mask_that_is_the_whole_key` in `tests/unit/graph/test_indices_and_extremes.py`.
Of 1,326 assignments with one mask or list as the key, 39 differed from NumPy's before the fix and none after it. 146 raise an error, as many as before.

## Cost

Not measured. Such an assignment now computes the mask's indices first.

## What did not work

Nothing else was tried.
