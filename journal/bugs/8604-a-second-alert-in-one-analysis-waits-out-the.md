# 8604: A second alert in one analysis waits out the quiet time

State: fixed. Harm: promise. Found by the tester of the clients, a model.

## How it showed

One analysis published two alerts. The second one's first firing came ten minutes late.

## Cause

The quiet time was kept for each analysis.

## Fix

It is kept for each alert, by its path in the value. Alerts that begin together make one event.

## Test

`test_each_alert_of_one_analysis_has_its_own_quiet_time` in `tests/unit/client/test_notices.py`.

## Cost

None.
