# 1623: Five more NumPy calls inside `map` give other numbers

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

`np.delete` and `np.insert` took a mask for the indices 0 and 1. The last column of `np.apply_along_axis(np.sort, 1, a)` was the first. `np.bincount(i, minlength=2)[-1]` was bin 1, and `np.unique` counted no NaN.

## Cause

Dask answers those calls in its own way. For `apply_along_axis` and `bincount` it declares a shape that the result does not have, so a later index misses.

## Fix

Four are replaced. `bincount` fails the step if a value lies beyond `minlength`, and says so: its shape must be known before there is any data.

## Test

The two tests of [1621](1621-empty-chunks-inside-map.md).

## Cost

`apply_along_axis` tries the function on a whole line of ones, where Dask tried it on one element.

## What did not work

Binding `apply_along_axis` to NumPy's signature mixed up its further arguments, so they are passed as they were written.
