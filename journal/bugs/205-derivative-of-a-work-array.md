# 205: The derivative of a function that returns a work array is 0

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

A function for `apply` wrote into one array and returned it, as an FFT plan does. Its derivative was 0 where it should be 1.

## Cause

The lag called the function again, and nothing copied either result, so both were the same memory. With several steps or blocks in
one process, results could overwrite each other without any lag.

## Fix

What an analyst's function returns is copied, in `apply`, in `map_blocks`, in delayed calls and in an elementwise `map`. A
read-only input that is handed back needs no copy, and a function under `without_copies` gets none. The second call is gone too:
see [206](206-lag-of-noise-is-drawn-again.md).

## Test

`test_a_function_may_return_a_work_array` in `tests/unit/graph/test_lags.py`, for all four kinds of call.

## Cost

One more copy of each result. A test that counted live arrays by weak references now marks its function `without_copies`, since
only the copy would live on.

## What did not work

Copying alone would have cured this case and left 206. Carrying alone would have left one block's result to be overwritten by the
next block's.
