# 206: A lag of noise is drawn again

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

A synthetic diagnostic added noise with `map_blocks`, as the manual advises. `lag(1)` differed from the value that had been
published a step earlier.

## Cause

A short or large lag was computed again from the earlier step's pieces, which assumed that every function repeats its answers.

## Fix

A field knows whether an analyst's function is behind it (`Field.repeats`), and such a function is never called for an earlier
step. Its result is carried as state, or a smaller value that is computed from it. The functions of `numpy.random` count as the
analyst's.

A carried value is missing after a failed step, where a leased time is not. So such a lag's gate is a carried time too. Otherwise
a scan would count a step that it never took in.

An elementwise `map` is not a field: slices and lags pass through it. It is tried 20 times on each of three samples, and becomes a
field (`Drawn`) if its answers differ. One that draws noise only for other values than the samples' is still called again.

## Test

`test_a_lag_of_noise_is_the_noise_that_was_drawn` and the two tests after it in `tests/unit/graph/test_lags.py`.

## Cost

The derivative of a whole field that comes from an analyst's function now keeps that field as state. It is copied to a second
worker on each step, and the analysis no longer shares work with others. The time was not measured.

## What did not work

Making every elementwise `map` a field was rejected on paper. It would end the fusing of such calls, and 0.5.0's saved lags hold
their inputs, so those states would miss a step.
