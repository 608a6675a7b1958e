# 2462: After a replacement, the dashboard hides a firing and forgets the past

State: fixed. Harm: wrong. Found by a trial of the page in a browser.

## How it showed

During `submit --replace` a firing alert turned grey, and left `/metrics` for a step. After a restart the page had no earlier plots, firings or captures. Each replacement left a dead card for each analysis.

## Cause

A panel belonged to a job's id, and a replacement has another. A rule then chose which of the panels of one name spoke to the banner.

## Fix

A panel belongs to a name, and that rule is gone. Its reader goes through the jobs that have had the name, in the order of their steps. So a firing ends only with a quiet step.
If the older job gives no result for a second while the newer has some, the reader leaves it and notes the gap.

## Test

`test_replacements_and_a_restart_go_on_in_the_same_cards` in `tests/cluster/dashboard/test_dashboard.py`, and `test_an_alert_stays_red_until_its_replacement_has_a_quiet_step` in `tests/unit/dashboard/test_dashboard_board.py`.

## Cost

The last results of a replaced analysis that hangs are not drawn.
