# 8857: After a new token, the dashboard's token file is out of date

State: fixed. Harm: promise. Found by the tester of the dashboard, a model.

## How it showed

After the cluster was replaced with a new token, the file kept the refused one, and no new link was printed.

## Cause

The file was written once.

## Fix

The command follows the token, rewrites the file and says so. A terminal gets the new link.

## Test

`test_the_token_file_follows_a_new_token` in `tests/cluster/dashboard/test_dashboard.py`.

## Cost

One more thread.
