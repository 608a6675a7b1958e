# 1009: Two slices of elementwise noise are drawn apart

State: fixed. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

With `y = x.map(noisy, elementwise=True)`, `y[:, 0].lag(1)` was never the first element of the `y` that had been published.

## Cause

The field behind such a function called it for each region that was asked for.

## Fix

It is called once for each whole chunk, and slices are picked from the result.

## Test

`test_all_slices_of_elementwise_noise_have_the_same_noise` in `tests/unit/graph/test_lags.py`.

## Cost

A slice that is taken after such a function reads the whole chunks that it touches, as after `map_blocks`. The time was not
measured. The bytes were [1125](1125-noise-sends-the-whole-block.md).

## What did not work

The first design held.
