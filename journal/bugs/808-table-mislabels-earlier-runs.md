# 808: A recipe's `to_xarray` gives earlier runs the latest run's labels

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

After a restart on another grid of the same size, values measured at r = 0 to 3 in V stood at r = 10 to 40 in kV.

## Cause

The table took one set of labels, the latest run's, for all rows.

## Fix

Each row has the labels of its own run. A field whose labels differ goes on as `value#2`, as in a recording. If the cluster has dropped a run's job before its labels were fetched, its rows have none.

## Test

`test_a_recipes_table_keeps_each_runs_labels_and_a_negative_start_reaches_earlier_runs` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

One fetch of a job's outline for each run in the table.

## What did not work

Nothing else was tried.
