# 403: A dashboard keeps a token that was replaced

State: fixed. Harm: hole. Found by the stress tester.

## How it showed

The operator deleted the contact file and started a new cluster. A running dashboard followed the file, showed the new jobs to the old token (status 200), and refused the new one (401).

## Cause

The dashboard read the token once, at its start, while its client read the contact file again whenever the scheduler was gone.

## Fix

The server asks, for each request, which token its client now proves to the cluster (`Caller.token`). Nothing of a new cluster can reach the page before that has changed. The viewing token is derived from it, and so changes too. A request never waits for the file system.

## Test

`test_a_dashboard_that_follows_the_contact_file_to_a_new_token_refuses_the_old_one` in `tests/cluster/dashboard/test_dashboard.py`.

## Cost

After a new token, open pages ask for it, and Prometheus needs the new viewing token.

## What did not work

The first test copied another cluster's contact file over that of a living scheduler. A later fix made a scheduler write its file again after such a copy, within 2 s, so the test passed only if the dashboard read the file first. It failed CI once ([705](705-tests-that-fail-now-and-then.md)).
The test now does what the operator did: it removes the file and starts a scheduler, while the old one still answers. Its assertions are the same, and it fails if the dashboard reads its token only once.
