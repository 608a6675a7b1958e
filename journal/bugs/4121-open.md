# 4121

State: open. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Submit a recipe with an alert, redistribute every 30 steps, and `submit --replace` once. Later history is doubled: 600 rows of CSV for 390 steps, 21 firings for 12, and `tailrace_alert_fired_steps_total` rises with no firing. While a leg's job starts, the reader forgets what it has read (`Board._update_jobs`, `PanelReader.follow`). Seen by the tester `dashboard`, in a browser.

## Fix

None has landed.

## Test

None yet.
