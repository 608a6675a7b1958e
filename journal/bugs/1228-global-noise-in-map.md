# 1228: A draw from a global generator inside `map` is refused only in one spelling

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

Inside `map` or `scan`, a draw by `from numpy.random import normal`, by a helper, by `scipy.stats.norm.rvs` or by `random.gauss` gave the same noise on every step, as `ok`. 0.5.0 refuses no spelling.

## Cause

The refusal needed the word `random` in the function itself, and did not watch Python's own generator.

## Fix

A global generator must have moved, as before, and the analyst's code must call for a number. `graph/dask/noise.py` follows the calls through helpers, methods and local functions, and tells a generator's method by what it is bound to.

## Test

`tests/unit/graph/test_noise.py`.

## Cost

A recipe of 0.5.0 with such a draw is now refused. A draw inside a library other than by `rvs`, or in a function that is reached only through a local variable, is still not seen.

## What did not work

Two ways were rejected on paper. Refusing whenever a generator has moved would refuse the advice itself, since Dask tries out the function of `map_blocks`, and would blame a function for another thread's draw.
Watching the thread's calls needs `sys.setprofile`, which does not report NumPy's compiled methods and displaces a profiler.
