# 1008: The time average of a float32 product is NaN or 0

State: fixed. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

`time_average(n * n)` was NaN for densities of 1e20, and `time_average(phi * phi)` was 0 for 1e-30. `np.maximum(n * n, 0).mean()`
was infinite, and so were the same with `clip` and `select`.

## Cause

The average handed its input to its scan as it was. Of the functions that choose among their operands, only `np.where` counted as
arithmetic.

## Fix

The average widens the products behind its input, as a sum does. `maximum`, `minimum`, `fmax`, `fmin`, `clip` and `select` count
as arithmetic.

## Test

`test_a_time_average_sees_them_too` and four more kinds of operation in `test_precision.py`. "square" in the sample
`float32-states-2` shows that a state of 0.5.0 goes on.

## Cost

The latest step that the average keeps is float64. For the square of a field of 8 MB, the memory that it asks of a worker rose
from 90 MB to 124 MB. A saved average that is NaN stays NaN.

## What did not work

Widening an extreme through these functions caused [1124](1124-clipped-maximum-exceeds-its-cap.md), and was undone.
The rest needs the fix of [1003](1003-upgrade-loses-a-widened-state.md), or an edit at the upgrade would erase
every such average.
