# 5001: A lag takes the new static array

State: fixed. Harm: wrong. Found by the tester `core`, a model.

## How it showed

A mesh code renumbered its cells at a `redistribute`, or at a restart, and put the static `volume` again. `derivative(density * volume).sum()` of a constant mass was then `ok` 84 for 0, and a scan of it stayed wrong for good. `(u * w).sum().lag(1)` was right and `(u * w).lag(1)` wrong.

## Cause

A lag passes through elementwise maths to the arrays, and was dropped at a static one. But an array is static only within one run or leg.

A dict's window of a float32 product had the same mistake in another place. It carried the changing operand alone, and multiplied by the static one afterwards.

## Fix

A view of the simulation's static array, or of something computed from one, keeps its lag. If the analysis' lags go with a checkpoint, it is carried beside them. All steps of one job share one copy, so a large one is sent to the second worker once. The window carries the product.

Formats 1 to 4 lack these slots. Their lags go on with the present values, as before.

## Test

`tests/unit/campaign/test_changed_static_arrays.py` compares lags with the values that were published, for products, stencils, functions, static indices and groups.

## Cost

The memory plan counts the static operand once for each step of the lag, which a restart can need. It is carried even if the changing operand is too large to go on. An object that a function makes of a static array is made once more for the lagged step. None of this was timed.

## What did not work

Two fixes were rejected on paper. Refusing the changed array would break what the manual asks of a mesh code. Comparing digests and warming up again would leave out steps that can be had.
