# 1771: An ordinary loop inside `map` is refused

State: fixed. Harm: stops. Found by the tester of the new fixes to analysts' code, in the fix of 1635.

## How it showed

A Taylor series with `term *= a / k` was refused, since its last term is never used. So were Jacobi steps. And `a.dot(other=m)` raised, since 1761.

## Cause

[1635](1635-write-through-a-view-inside-map.md) asked whether the old array is part of the result, which it is through what ran before the write.

## Fix

Only a use after the write counts. Every use of a Dask array asks it for its graph, so the tracer notes that.

## Test

`test_writes_that_mean_the_same_in_dask_are_not_refused` in `tests/unit/graph/test_writes_and_initials.py`.

## Cost

None that was measured.

## What did not work

Asking whether the old array still has another name was rejected on paper. The tracer itself holds the arguments.
