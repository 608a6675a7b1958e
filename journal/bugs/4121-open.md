# 4121: The dashboard repeats rows after redistributions and a replacement

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

With a redistribution every 30 steps and one replacement, the CSV had 600 rows for 390 steps, and the counter of firings rose with no firing.

## Cause

While a leg's program started, the status called the job starting, and the board took it off the panel's list. The reader then forgot which of its programs it had read, and read all again.

## Fix

A job that has begun in a run stays begun through its legs. The reader follows the job's spans: see [one record for each job](../one-record-for-each-job.md).

## Test

`test_a_firing_alert_stays_red_and_counts_each_step_once_while_each_leg_compiles`. `test_the_page_shows_one_run_through_redistributions_and_a_replacement` in `tests/cluster/dashboard/test_dashboard_legs.py` checks it in a browser.

## Cost

None.
