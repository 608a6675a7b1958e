# 1638: A curve's history shows negative values as positive

State: open. Harm: wrong. Found by the third tester of the clients. 0.5.0 has it too.

## How it showed

A Gaussian profile got a dip to -0.47 while the page was open. Its picture over time kept the log scale that the page had chosen, which shows magnitudes, and did not say so. After a reload it was right.

## Cause

`drawImage` in `dashboard/static/images.js` takes the scale from the first plot alone. The fix of [1634](1634-negative-curve-is-drawn-as-positive.md) changed only `drawLines`.

## Fix

None yet.

## Test

`test_a_history_that_turns_negative_leaves_the_log_scale_or_says_that_it_shows_magnitudes` in `tests/cluster/dashboard/test_dashboard_pictures.py` is expected to fail.
