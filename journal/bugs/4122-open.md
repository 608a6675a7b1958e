# 4122: A firing alert's banner flickers at redistributions

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

Over 30 redistributions, the banner of a firing alert turned grey 12 times and green 3 times.

## Cause

The reader took the end of a leg's results for the end of the analysis.

## Fix

A panel ends only once the job's chain does.

## Test

`test_a_firing_alert_stays_red_and_counts_each_step_once_while_each_leg_compiles`. `test_the_page_shows_one_run_through_redistributions_and_a_replacement` in `tests/cluster/dashboard/test_dashboard_legs.py` checks it in a browser.

## Cost

Between two legs, each panel's reader asks the scheduler up to 16 times a second.
