# 809: A recipe's negative `start` counts back within the latest run alone

State: fixed. Harm: promise. Found by the clients' tester.

## How it showed

After a restart and two steps, `results(start=-4)` gave two results.

## Cause

The reader passed `start` to the latest run's coordinator, which knows no other run.

## Fix

The reader asks each run, from the latest backwards, how many results it has, and begins in the one where the count is reached. It counts what the iterator gives, which includes results that a restart has superseded.

## Test

`test_a_recipes_table_keeps_each_runs_labels_and_a_negative_start_reaches_earlier_runs` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

One poll for each run that it passes.

## What did not work

Nothing else was tried.
