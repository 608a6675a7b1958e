# 605: A run's set-up counts as its usual step time

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

A bridge opened, put step 0 after 30 s, and paused. The banner stayed green for 60 s.

## Cause

The usual interval was the median of the gaps between the pace's samples. The first sample is taken when the run or the dashboard starts, and marks no step.

## Fix

That sample is left out. Of an even number of intervals the lower middle one counts, so that one checkpoint among two steps does not double the patience.

## Test

`test_the_time_before_the_first_step_is_not_the_usual_interval` in `tests/unit/dashboard/test_dashboard_board.py`.

## Cost

Until a run has put two steps, it shows as `stalled` 5 s after the first, however long its steps are.

## What did not work

Nothing else was tried.
