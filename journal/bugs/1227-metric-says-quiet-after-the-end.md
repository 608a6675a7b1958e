# 1227: The metrics call an alert quiet that has ended

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

An alert on `x[:10]` had seen no step for 80 steps, while the field was far over its level. `tailrace_alert_fired` was 0, and so it was after a run had been killed. The manual says NaN.

## Cause

An alert that had ended kept its last answer, so that a scrape would still see the firing that had stopped a run. That kept a quiet answer too.

## Fix

It keeps only a firing. The case now gives NaN.

## Test

`test_the_metric_of_an_alert_that_has_ended_keeps_a_firing_and_never_says_quiet` in `tests/unit/dashboard/test_dashboard_board.py`.

## Cost

After a clean end, a quiet alert's metric is NaN and no longer 0.

## What did not work

Nothing else was tried.
