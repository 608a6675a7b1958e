# 218: Four values differ from NumPy's or from the true ones

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

`alert(n * n)` fired on an overflow. `derivative(derivative(x))` was wrong on uneven times. A random number in `map` was the same
on every step. `np.var` of int8 with `mean=np.int8(-100)` was not NumPy's.

## Cause

An alert did not widen its input. A nested derivative divided by the last interval, though the inner values lie between the steps.
`map` calls its function once. Tailrace takes a variance in float64, where NumPy wraps around in int8.

## Fix

An alert has the range of float64: see [208](208-maximum-of-a-tiny-product.md). A derivative belongs to the mean of the times
that it spans, and so does whatever is computed from it alone, through reductions and the analyst's functions too (`graph/ir/rates.py`).
The outer derivative divides by the distance between two such means.

A value such as `n * derivative(x)` belongs to no one time, and its terms need different divisors. Where those differ by over 1%,
the step is `failed`, and the reason says how to write it. The output of a window or a scan counts as a plain value of its step.

`map` and `scan` refuse a function that mentions `random` and draws from NumPy's or Dask's global generator. A generator of the
analyst's own passes, since it may be meant to be fixed.

The variance stays as it is. It is the true value, 40,000 in the tester's case, and NumPy's is an overflow. So the tester's case
still reports it, and ends at the refusal.

## Test

`tests/unit/graph/test_mistakes.py` and `tests/unit/graph/test_precision.py`. An older test drew fixed numbers from Dask's global
generator, and now has a seed.

`tests/unit/graph/test_rates.py` has the maths between two derivatives, which gave 4.5 and 9 for 6 after a skip.
The sample `rates-states-2`, which 0.5.0 wrote, shows that such states go on without missing a step.

## Cost

A program that draws fixed numbers from a global generator inside `map` must use a seeded one.
A derivative of mixed terms has no value on a few steps after a skip, nor where the time step changes by over 2%.

## What did not work

Calling the function twice to compare its answers was rejected on paper, since the manual promises one call.

Mixed terms could be made right by moving the earlier inner rate to another time. That was rejected on paper too: it cannot reach
behind a reduction or a function, whose earlier value is carried.
