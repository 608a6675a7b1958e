# 1066: After a replace, the metrics say that a blind alert is quiet

State: fixed. Harm: wrong. Found by the tester of the rank's and the client's fixes.

## How it showed

A quiet alert was replaced by one that failed on every step, and `tailrace_alert_fired` stayed 0 while the field was over the level. It came with the fix of bugs 603 and 604.

## Cause

The old alert spoke for its name until the new one had a value, even after its own last result.

## Fix

It stops at its last result. The series is then absent until the new alert has a value, as for any new alert.

## Test

`test_the_metrics_drop_an_alert_that_has_ended_though_its_replacement_has_no_value` in `tests/unit/dashboard/test_dashboard_board.py`.

## Cost

None.

## What did not work

Nothing was tried in vain.
