# 1922: Inside `map`, a NumPy call sees what its arguments become later

State: fixed. Harm: wrong. Found by the fourth tester of the clients. 0.5.0 has it for arrays.

## How it showed

`np.apply_along_axis` with a lambda, in a loop over the modes 1, 2 and 3, gave mode 3 three times, as `ok`. `np.gradient(a, r)` followed by `r /= r.max()` used the scaled `r`, and `np.histogram(a, edges)` in a loop with `edges *= 2` used the last edges.

## Cause

Dask keeps a reference to such arguments, and the tracer copied them only once the analyst's whole function had returned. The fixes of 214 and 215 cover changes after `map`, and not those within it.

## Fix

It ended with [one copy for each call](../one-copy-for-each-call.md). A NumPy call that is given a function of the analyst's now copies it whole, with its other arguments. An operator and Dask's own functions take their arguments as they do in plain Dask. The manual says so, and the test compares with Dask's answer.

## Test

`tests/unit/graph/test_calls_inside_map.py`.

## What 0.6.0 did

The rest of this entry describes that release, whose mechanism is gone.

A NumPy function or ufunc gets copies of the arrays among its arguments. If one of those is a local function, that keeps what its variables refer to instead (`graph/dask/arguments.py`).

**What remains:** an operator or a method does not pass through NumPy, so `a + z` sees a later change in place to an array `z` of no axes. A function's global variables, its further arguments, and the contents of whatever it refers to are also taken as they are when `map` returns. So are the arguments of Dask's own functions.

## Cost

One more copy of each such array while the function is traced.

## What did not work

Copying the contents of a function's variables cut the tie between two functions ([1975](1975-local-functions-lose-their-shared-array.md)).

Freezing each function whole, as `apply` does, was rejected on paper. The search for changed settings in helpers would then start from a copy, and that search has had many regressions.
