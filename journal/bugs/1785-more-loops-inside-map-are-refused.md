# 1785: More ordinary functions inside `map` are refused

State: fixed. Harm: stops. Found by the tester of the new fixes to analysts' code, in the fix of 1771.

## How it showed

A leapfrog loop whose last `v[1:-1] += ...` is unused was refused. So was a function with two sums that began as `np.zeros_like(a)`, of which it returned one. And a write to a slice of a slice was still lost.

## Cause

The assignment that ends such a statement counted as a use of the old array. And arrays went by Dask's names, which equal arrays share.

## Fix

Arrays go by their identity, and each view knows all the arrays behind it. Storing a write's outcome settles it.

## Test

That of [1771](1771-ordinary-loops-inside-map-are-refused.md), with those lines.

## Cost

A write through `.real` is no longer noticed, since no method of the array makes that view.

## What did not work

The first design held.
