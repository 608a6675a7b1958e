# 604: The metrics keep the values of a replaced job

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

After `--replace --priority 1`, `tailrace_alert_fired` was 0 while the new job's alert fired.

## Cause

Of two panels with the same labels, the metrics took the last. Panels are sorted by priority for the page, so the last was the lower job, and not the later one.

## Fix

The board marks the panels that no longer serve their name, by the rule of [603](603-green-banner-during-replace.md), and the metrics leave those out.

## Test

`test_an_alert_counts_until_its_replacement_has_a_value` in `tests/unit/dashboard/test_dashboard_board.py`, for a lower, an equal and a higher priority. Those tests now read the metrics with Prometheus' own parser.

## Cost

None.

## What did not work

Nothing else was tried.
