# 603: The banner is green while a job that is being replaced fires

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

A recipe's alert fired, and another job was quiet. From `submit --replace` until the new job took over, the banner was green. If the new job was refused, it stayed amber.

## Cause

The board kept one job for each name: the one that it had heard of last. A replacement took the name as soon as it was listed, when it had no analyses yet, and kept it even if it never ran.

## Fix

`Board._serving` is the one rule for the banner and the metrics. Of the jobs of one name, the one that began at the latest step serves it. An earlier job's analysis counts until its namesake has a value or, if there is none, until its own last result. A job that has not begun displaces nothing.

## Test

`test_an_alert_counts_until_its_replacement_has_a_value` and the two tests after it, in `tests/unit/dashboard/test_dashboard_board.py`.

## Cost

None.

## What did not work

The order of the status' list would not do as the order of the jobs. It puts stopped jobs first, so a replacement that has finished comes before an old job that is still working off its steps.
