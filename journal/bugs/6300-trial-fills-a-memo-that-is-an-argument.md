# 6300: A trial call fills a memo that is passed as an argument

State: fixed. Harm: wrong. Found by the tester of noise and fresh copies.

## How it showed

With `x.map_blocks(f, memo={})`, a function that kept `1 / x.size` in the memo gave 100 for 25, with the status `ok`. A generator that was passed in the same way had lost two numbers in the analyst's own process. Release 0.7.0 gives the same wrong value.

## Cause

Dask tries the function on a made-up block. That trial got a copy of the function, but the very arguments that the workers were then sent.

## Fix

The trial gets copies of its arguments too.

## Test

`test_a_trial_with_made_up_data_leaves_nothing_in_an_argument` in `tests/unit/graph/test_freezing.py`.
