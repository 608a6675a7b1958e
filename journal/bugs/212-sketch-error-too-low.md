# 212: A sketch is off with an `error` of 1e-6, and its new points are far off

State: partly fixed. Harm: wrong. Found by the work on the sketch, whose journal admitted it; the answers' tester wrote the case.

## How it showed

One mode of 80 x 80 cells was 2.2% off, with `error` 1e-6. And after a change of the published points, the modes there were `ok` but up to 100% off for tens of steps.

## Cause

`error` came from the products of each bucket's two sums. Neighbouring cells choose the same sum, so an overlap within one square of buckets does not show. The fit at new points was published however few steps it rested on.

## Fix

Each tile's share of `error` is at least what is usual for a random fold, unless the field is so small that no cells can meet. That mode now has an `error` of 0.6%. A fitted mode is zero, like any that the data does not yet support,
until the fit's own posterior error is under 10%. That error [allows for rounding](11053-sketch-publishes-wrong-modes-at-new-points.md) too.

## Test

`test_error_allows_for_an_overlap_that_lies_in_one_sum` in `tests/unit/analyses/test_analyses_sketch.py`, and `test_modes_at_new_points_are_zero_until_they_are_right_and_then_follow_a_decay` in `tests/cluster/analyses/test_pod.py`. Two older tests took the old `error` for right, and have the new rule.
`test_the_variance_of_a_very_small_mode_is_right_to_a_hundredth`, beside the first, is an expected failure.

## Cost

Where the fold happens to be exact, as for a line, `error` now says 0.6 to 1.2%. Pictures at new points come later.

## What did not work

No bound from the sums alone is tight: a bucket with one element and one with two of the same sum look alike. Taking every bucket for a collision gives 1/√N for N cells, which is 4% for an exact line of 500.
The mode is still 2.2% off. A choice of the sum for each element would show every overlap but not remove it, and any other fold would void every saved sketch. So a few percent for a very small mode stays a stated limit.
