# 8858: An alert's ring is drawn on the wrong plane

State: fixed. Harm: promise. Found by the tester of the dashboard, a model.

## How it showed

A peak outside the middle plane of a 3-D field was ringed in that plane. A live member's page did not say whose it was.

## Cause

Only the picture's two axes were compared with the alert's place.

## Fix

The plane's own coordinates must agree too. A page's heading names its simulation.

## Test

`test_a_plane_has_a_mark_only_if_the_peak_lies_in_it` in `tests/unit/dashboard/test_dashboard_plots.py`, and `test_a_restarted_member_keeps_its_past_and_its_firing`.

## Cost

None.
