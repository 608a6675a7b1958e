# 6301: Elementwise noise that no trial shows is drawn again

State: fixed. Harm: wrong. Found by the tester of noise and fresh copies.

## How it showed

An elementwise function added noise only to values above 50. Its `lag(1)` gave 106.2 for the step whose value had been 107.3. The entry of [206](206-lag-of-noise-is-drawn-again.md) had noted this limit.

## Cause

The trials use small numbers, so the function passed for repeatable. The check on the workers did see another answer for a single element. It then called the function on the whole piece again, saw that it was random, and let it pass.

## Fix

That second call is deleted. The step fails, and its reason names `map_blocks` and `tailrace.noise`. The check takes a piece's largest and smallest element and allows a thousandth of the largest result, so it can still miss a function that breaks its claim.

## Test

`test_an_elementwise_function_that_draws_only_for_real_data_fails_the_step` in `tests/unit/graph/test_mistakes.py`.

## What did not work

Taking every elementwise function for random needs no trial at all, and is a change of two lines. But 0.7.0 saved the lags of such a function's input. In a trial with its directory, `time_average(y - y.lag(1))` then left out a step, even with a `version`.
