# 8851: A restarted member's page hides its past and its firings

State: fixed. Harm: wrong. Found by the tester of the dashboard, a model.

## How it showed

A member's alert fired at step 104, and it was restarted at 700. Its series then began at 700, its row was green, and its page said that no alert had fired.

## Cause

The scan's page used either a member's cluster or its recording, and a new cluster has no earlier results.

## Fix

Each panel of a live member first takes the recorded rows of the runs that its cluster has not seen. The usual rule for restarts then cuts and marks that history, and the row is made from the same panels.

## Test

`test_a_restarted_member_keeps_its_past_and_its_firing` in `tests/cluster/pool/test_page.py`, in a browser.

## Cost

The live results of a restarted member appear once its rows are read. Earlier steps have their numbers and curves, but no pictures, until the member has ended.

## What did not work

Joining two summaries in the scan's page was rejected on paper. It would have counted firings twice, and left the member's own page as it was.
