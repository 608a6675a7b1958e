# 3223: A float64 factor hides a float32 product from a sum

State: fixed. Harm: wrong. Found by the record tester. It is in 0.6.0 too. The rest of it was [4207](4207-restart-fills-a-lag-from-its-twin.md).

## How it showed

With float32 densities near 1e19 and float64 volumes, `(n * n * volumes).sum(...)` was right. With a window, a roll, a join, a list of indices or a gradient before the sum, the result was `ok` and infinite or NaN.
The manual says that these may lie in between.

## Cause

Such a field got a float64 twin only if its own type was narrow. Here the last factor had made it float64, after `n * n` had overflowed.

## Fix

A field hides products whenever its argument has one, whatever its own type.

## Test

`test_a_float64_factor_hides_no_float32_product` in `tests/unit/graph/test_precision.py`, and the case "twins of one type" in `tests/unit/campaign/test_earlier_lags.py`.

## Cost

These expressions now take the same paths as those in float32 alone. So a field that is both summed and used otherwise is computed twice, and an extreme checks each element's range. That was not timed.
A saved lag of such a field had the same name as that of its twin, so a restart filled both from one. This entry had said that they differ only by float32's rounding, which was wrong: one of them may have overflowed.
