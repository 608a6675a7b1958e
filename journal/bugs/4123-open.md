# 4123: A redistribution hides a missing worker on the dashboard

State: fixed. Harm: wrong. Found by the tester `dashboard`, a model.

## How it showed

After a redistribution, "short of workers: 2 of 3" became a green "2 of 2".

## Cause

The scheduler forgot departed workers with each leg.

## Fix

It keeps them for the whole run: rule 5 of [one record for each job](../one-record-for-each-job.md).

## Test

`test_the_page_shows_one_run_through_redistributions_and_a_replacement` in `tests/cluster/dashboard/test_dashboard_legs.py` checks it in a browser.

## Cost

None.
