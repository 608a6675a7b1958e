# 4207: A restart fills a lag from its twin

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

A window of `n * n * volume`, with float32 densities of 3e19, was both compared and summed, and fed a time average. After a restart or a `redistribute` the average went from 2.7e39 to `ok` infinity, for good.

## Cause

Such a window is carried twice: as written, and as a twin that multiplies in float64. A saved lag's name tells them apart by their types. Since [3223](3223-a-float64-factor-hides-a-product.md) both can be float64, so both were filled from whichever came first.

The test of 3223 had that very case, but its product was `2 * x`, which is exact in float32.

## Fix

Such a twin's name ends in "widened". Where a state of format 4 has two chunks of one name and place, they get the two names in the order in which the analysis makes them.

## Test

`test_a_window_is_not_filled_from_its_twin_that_has_overflowed` in `tests/unit/campaign/test_earlier_lags.py`, for both orders and both formats.

## Cost

In format 4 the two still cannot be told apart if they hold different slices that overlap, or if an edit under a `version` changes their order for the first restart after the upgrade.
