# 209: The arithmetic that feeds a mean stays float32

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

`(phi / n).mean()` was 0, and the mean of `n * n` was infinite if a list, a roll or a reshape lay between them.

## Cause

Only products and powers started the widening, and it stopped at the first field that was not elementwise.

## Fix

Quotients count as products. A field that passes elements on (a join, roll, list, reshape, window or gradient) knows whether
products lie behind it, and has a float64 twin that sums read (`Passing` in `graph/ir/fields.py`). The derivative of a product is
widened too.

An extreme of such values keeps NumPy's type, on which comparisons and saved states depend. It is found with the range of float64
and then rounded (`graph/rules/extremes.py`), so an overflow or underflow on the way does no harm. The unrounded extreme is its twin,
which sums, alerts and further extremes read. A result that is made of extremes alone is published as float32, but as float64 on a step
where float32 cannot hold it. A gradient now has such a twin too, which is NumPy's own except where a neighbour was out of range.

## Test

`tests/unit/graph/test_precision.py`. The samples `lags-states-2` and `float32-states-2`, which 0.5.0 wrote, have such states.
In a sweep, 90 analyses of extremes went on from states of 0.5.0 without missing a step, with and without an edit.

Two tests had held the old behaviour to be right. One expected NumPy's infinity or 0 for a maximum. The other compared the bytes of a lag,
and now checks what [1127](1127-upgrade-drops-steps-behind-a-lagged-maximum.md) was about: that the same lags are carried.

## Cost

Sums of quotients take float64 arithmetic. A lag or window behind an extreme is float64 too: see [1007](1007-jobs-need-several-times-the-memory.md).
A recording puts the float64 steps of a float32 result in a second variable, which `open_results` merges: see [1384](1384-recorded-extreme-is-nan.md).

Through `evaluate`, on a busy machine, a step of 32 MB took 27 ms for the mean of `x / 3` (22 ms in 0.5.0). A step of 8 MB took
4 ms of CPU for the maximum of `x / 3`, as in 0.5.0, and 9 ms for that of a rolled product (5 ms).

## What did not work

Treating every plus sign as arithmetic broke a test that relies on `+x` to keep float32. Only a derivative's is now looked
through.

Making the maximum float64 throughout caused worse bugs, and was undone: see [1124](1124-clipped-maximum-exceeds-its-cap.md).
Failing the step was rejected on paper, since the minimum of any field with a Gaussian tail would then have no value.
Taking a gradient in float64 wherever a neighbour had underflowed made its maximum differ from NumPy's in the last digit.
