# 4629: Smaller untruths on the dashboard

State: fixed. Harm: promise. Found by the tester `dashboard`, a model.

## How it showed

1. A failing analysis that is no alert kept "Alerts unknown".
2. A refusal stayed red after later replacements had succeeded.
3. A healthy run with steps of 8 s was "stalled" before its second.
4. A job that was equally slow everywhere named five workers in 18 s, with advice that flipped.
5. A moving window's curve and waterfall put one peak at different z under one label, and a zoomed picture went blank.
6. A CSV that was saved while zoomed did not say so.

## Cause

Each has its own. The board knows an alert only by its first value (1). It did not know which of two jobs came first (2), and took 5 s for the limit without a pace (3). The diagnosis names the slowest worker of each poll (4). A zoom was kept in shifted coordinates (5).

## Fix

A refusal counts only if it came after the running job. A run with one step is `unknown`. A waterfall's axis says that it lacks the shift, a zoom goes along with the window, and a file's name has its steps.
The compiler says whether an analysis can give anything but numbers, and only then may it be an alert (1). Of the workers that are too slow by about as much, the first is named (4).
The CSV file of the stalls had a column of NaN for its times, which has gone.

## Test

`test_the_time_before_the_first_step_is_not_the_usual_interval` and the last four tests of `tests/unit/dashboard/test_dashboard_board.py`, and `test_the_same_worker_is_named_while_all_are_about_as_slow` in `tests/unit/client/test_diagnosis.py`. The two changes of zooming, and the column of NaN, have no test.

## Cost

None.

## What did not work

The expected failure of point 1 had taken an analysis with labels for no alert. An array without names or units has none, so that would have missed it.
Leaving the stalls' times out on the server broke the page, whose plots over time need them.
