# 8853: One silent cluster makes the whole scan's page stale

State: fixed. Harm: promise. Found by the tester of the dashboard, a model.

## How it showed

All rows changed only every 16 s, with no warning.

## Cause

Each refresh asked every cluster for a status and waited for the silent one, and then paused three times as long.

## Fix

A refresh takes the statuses from the members' monitors, and asks no cluster.

## Test

`test_a_row_says_what_its_page_says_and_a_silent_cluster_holds_up_no_other` in `tests/cluster/pool/test_page.py`, in a browser.

## Cost

A member may be said not to answer for the second in which its monitor starts.
