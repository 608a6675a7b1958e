# 1625: The banner is green while an alert in a dict fires

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

Two alerts were published in one dict, and one fired. The banner said that no alert was firing, and the metric was missing, though `watch --on-alert` ran for it. 0.5.0 has it too.

## Cause

The dashboard knew only a value that is an alert itself.

## Fix

It finds alerts as `watch` does, by the same function. The one that is furthest beyond its level speaks for the analysis. A recording's fields are put together again for it.

## Test

`test_an_alert_that_fires_beside_a_quiet_one_in_a_dict_turns_the_banner` in `tests/unit/dashboard/test_dashboard_board.py`, and `test_recorded_alerts_in_a_dict_are_listed_as_the_live_ones_are` in `tests/cluster/dashboard/test_dashboard_recording.py`.

## Cost

None that was measured.

## What did not work

The first version rebuilt a recorded alert from the members that are drawn, where its index is a dict.
