# 8852: A hung member is green on the scan's page

State: fixed. Harm: wrong. Found by the tester of the dashboard, a model.

## How it showed

A paused member was `running` and a green `healthy` after 90 s, while its own page said `stalled`.

## Cause

The row showed the cluster's state alone.

## Fix

It shows the worse of the two conditions that the member's own page has for its cluster and its run.

## Test

`test_a_row_says_what_its_page_says_and_a_silent_cluster_holds_up_no_other` in `tests/cluster/pool/test_page.py`, in a browser.

## Cost

None.
