# 607: A place within a slice is shown as if it were global

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

`alert(time_average(n[:, 48:]))` showed a place that counted from 48 as if it were the simulation's. The axes of such plots ran from 0, under the same label as those that ran from 48. Coordinates had four digits, so neighbouring cells read alike.

## Cause

A scan's output has no origin, since a scan may move its elements. The alert said so in `is_global`, but neither the page nor `watch` looked at that.

## Fix

A time average moves nothing, so it keeps its argument's origin: its alerts have global indices, and its plots global axes. Any other index says "within the watched array", and any other axis of indices "within the result". A coordinate has up to 13 digits, or the shortest form of a float32.

## Test

`test_a_place_is_global_or_says_that_it_is_not` and the next, in `tests/unit/dashboard/test_dashboard_plots.py`.

## Cost

The `index` of an alert on a sliced time average has changed, along with its `is_global`.

## What did not work

Nothing else was tried.
