# 218: Four values differ from NumPy's or from the true ones

State: partly fixed. Harm: wrong. Found by the answers tester.

## How it showed

`alert(n * n)` fired on an overflow. `derivative(derivative(x))` was wrong on uneven times. A random number in `map` was the same
on every step. `np.var` of int8 with `mean=np.int8(-100)` was not NumPy's.

## Cause

An alert did not widen its input. A nested derivative divided by the last interval, though the inner values lie between the steps.
`map` calls its function once. Tailrace takes a variance in float64, where NumPy wraps around in int8.

## Fix

An alert has the range of float64: see [208](208-maximum-of-a-tiny-product.md). A derivative of a derivative, or of a slice or lag
of one, is the derivative of the higher order. With other arithmetic between the two it is still the plain quotient of
differences.

`map` and `scan` refuse a function that mentions `random` and draws from NumPy's or Dask's global generator. A generator of the
analyst's own passes, since it may be meant to be fixed.

The variance stays as it is. It is the true value, 40,000 in the tester's case, and NumPy's is an overflow. So the tester's case
still reports it, and ends at the refusal.

## Test

`tests/unit/graph/test_mistakes.py` and `tests/unit/graph/test_precision.py`. An older test drew fixed numbers from Dask's global
generator, and now has a seed.

For what remains, `test_a_derivative_of_a_scaled_derivative_is_right_after_a_skip` in `tests/unit/graph/test_mistakes.py` is expected to fail.
It shows the maths between two derivatives, which gives 4.5 and 9 for 6 after a skip.

## Cost

A program that draws fixed numbers from a global generator inside `map` must use a seeded one.

## What did not work

Calling the function twice to compare its answers was rejected on paper, since the manual promises one call.
