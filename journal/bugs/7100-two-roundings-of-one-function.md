# 7100: A sum is NaN or infinite where NumPy's and 0.7.0's are finite

State: fixed. Harm: wrong. Found by the tester of the executors.

## How it showed

With `r = np.hypot(x, 0.3)` and `least = r.min(axis=2, keepdims=True)`, the sum of `np.log(r / least) ** 0.7` was NaN in place of about 580, and that of `np.exp(-1 / (r - least))` infinite in place of 138. Both were `ok`.
No release had this for `exp`, `log`, powers or `hypot`.

## Cause

The minimum has NumPy's bits, and the `r` in the sum had those of our own function. So a difference that NumPy makes 0 came out as a tiny number of either sign.
The guard against that knew only a sum or a difference under a logarithm or a power. A logarithm cancels too, and a divisor, an `exp`, a root or a condition magnifies the error just as well.

## Fix

`_needed_exactly` in `graph/ir/chaining.py` replaces that guard. It lists what is harmless, which is plain arithmetic, and takes every other operand for steep.
A function keeps NumPy's bits in the whole term if it lies behind a difference that feeds a steep operand, or behind a difference with a stored value.
Such a term, as in `1 / (np.exp(x) + 1)`, again costs what NumPy's function does.

A harmless operation still scales the error, so `(r / least - 1) * 1e30` is right only to the rounding of `r / least * 1e30`.

## Test

`test_a_difference_that_numpy_makes_zero_stays_zero_where_that_matters` in `tests/unit/simd/test_elementary.py`.
