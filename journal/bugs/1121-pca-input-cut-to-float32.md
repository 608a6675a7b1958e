# 1121: A PCA's float64 input is cut to float32

State: fixed. Harm: wrong. Found by the tester of the follow-up fixes.

## How it showed

`incremental_pca(n.max(axis=3) / 2, 2)` of int64 counters near 1e9 gave the variances 1621 and 0 as `ok`, for 6524 and 615.

## Cause

The fix of [1003](1003-upgrade-loses-a-widened-state.md) cast a large PCA's input to the type that 0.5.0 was thought to give it.
It took every extreme that was not of float64 for a float32 one, also that of integers.

## Fix

A PCA no longer casts its input, since extremes have their former types again: see [1124](1124-clipped-maximum-exceeds-its-cap.md).

## Test

`test_a_pca_sees_all_the_digits_of_an_integer_maximum` in `tests/unit/graph/test_precision.py`. The tester's script passes.

## Cost

That of [1124](1124-clipped-maximum-exceeds-its-cap.md).

## What did not work

Excluding integers was rejected on paper. It would have left the other wrong guesses of [1122](1122-upgrade-still-erases-pca-states.md).
