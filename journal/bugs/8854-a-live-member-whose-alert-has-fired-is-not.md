# 8854: A live member whose alert has fired is not marked

State: fixed. Harm: wrong. Found by the tester of the dashboard, a model.

## How it showed

A member that had fired and recovered was green, and one that had fired and ended was grey.

## Cause

Only recorded members' firings were counted.

## Fix

One function counts them for both. A firing or an unknown alert is still named.

## Test

`test_a_row_says_what_its_page_says_and_a_silent_cluster_holds_up_no_other` in `tests/cluster/pool/test_page.py`, in a browser.

## Cost

None.
