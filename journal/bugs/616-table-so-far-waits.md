# 616: A table of the results so far waits for an earlier run

State: fixed. Harm: stops. Found by the clients' tester.

## How it showed

A recipe's analysis hung in its first run, and the second run was analysed. `to_pandas(wait=False)` blocked until its timeout.

## Cause

The reader had one open run. It read every run but the latest to its end before it opened the next.

## Fix

Without `wait`, a run whose job still runs gives only what it has published, and stays open. A later call gets the rest, and a table puts those rows in their place. The reader has moved to `client/recipes/results.py`.

## Test

`test_a_table_so_far_goes_past_a_run_that_hangs_and_gets_its_rows_later` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

`so_far` can give an earlier run's results after a later run's. Plain iteration keeps the order, and so still waits for a run that hangs.

## What did not work

Nothing else was tried.
