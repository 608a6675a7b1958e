# 1761: Six more NumPy spellings inside `map` give other numbers

State: fixed. Harm: wrong. Found by the third tester of the clients, as leads.

## How it showed

`np.linalg.inv` of a matrix with a nearly singular first chunk was wrong as `ok`, and `solve` failed. So were `np.take` with booleans, `b.dot(b)` of booleans, `a[-9::-1]` on a shorter axis, and `np.piecewise` with a function that takes a mean.

## Cause

Dask answers each in its own way. Its LU decomposition chooses pivots within a chunk.

## Fix

They are replaced, as in [1623](1623-more-numpy-calls-inside-map-differ.md). `np.piecewise` tries each function on a sample and its halves, and refuses one whose answers differ.

## Test

The two tests of [1621](1621-empty-chunks-inside-map.md).

## Cost

`inv` and `solve` gather their matrix on one worker. Dask's own `da.linalg` functions still work in pieces.

## What did not work

It missed that an `np.poly1d` among the functions was turned into its coefficients, by the check for masks. A later tester's sweep showed that.
